const LONGEST_INVOICE = 100;
/** How many of an account's latest entries are searched for an earlier payment. */
export const SEARCHED_LINES = 200;

/** Reads an invoice's number as typed or pasted, without what cannot be seen. Reading the result changes nothing. */
export function readInvoice(text: string): string {
  const invoice = text
    .replace(/(?!\p{White_Space})[\p{Cc}\p{Cf}\p{Cs}]/gu, "")
    .replace(/\p{White_Space}+/gu, " ")
    .trim()
    .normalize();
  if (invoice.length > LONGEST_INVOICE) {
    throw new Error(`an invoice number has at most ${LONGEST_INVOICE} characters`);
  }
  return invoice;
}

/** The reference for an invoice whose number the payer has used for another payee. `quayside pay` writes the same. */
export const qualified = (invoice: string, payee: bigint) => `${invoice} @${payee}`;
