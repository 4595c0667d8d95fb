/** On such a phone, the keypad for amounts may have no point at all. */
const WRITES_COMMA = (0.5).toLocaleString().includes(",");

/** Rewrites a number as typed on this phone for the catalog, which refuses whatever is still unclear. */
export function typedNumber(typed: string, writesComma = WRITES_COMMA): string {
  let text = typed.trim().replace(/^(?=[.,]\d)/, "0");
  if (/^[1-9]\d{0,2}(\s\d{3})+([.,]\d{1,2})?$/.test(text)) {
    text = text.replace(/\s/g, "");
  }
  if (!writesComma || !/^(\d+|[1-9]\d{0,2}(\.\d{3})+),\d+$/.test(text)) {
    return text;
  }
  const pointed = text.replaceAll(".", "").replace(",", ".");
  if (/^[1-9]\d{0,2},\d{3}$/.test(text)) {
    throw new Error(`“${text}” could mean two things. Write ${text.replace(",", "")}, or ${text}0`);
  }
  return pointed;
}
