const LONGEST_INVOICE = 100;
/** How many of an account's latest entries are searched for an earlier payment. */
export const SEARCHED_LINES = 200;

/** Reads an invoice's number as typed or pasted, without what cannot be seen. */
export function readInvoice(text: string): string {
  const invoice = text
    .normalize()
    .replace(/\s+/g, " ")
    .replace(/[\p{Cc}\p{Cf}\p{Cs}]/gu, "")
    .trim();
  if (invoice.length > LONGEST_INVOICE) {
    throw new Error(`an invoice number has at most ${LONGEST_INVOICE} characters`);
  }
  return invoice;
}

/** The reference for an invoice whose number the payer has used for another payee. `quayside pay` writes the same. */
export const qualified = (invoice: string, payee: bigint) => `${invoice} @${payee}`;
