import {
  aliasesOf,
  type Client,
  invoiceOf,
  referenceOf,
  shortReference,
  tidyReference,
  type verifier,
} from "@tidewell/quayside";

const LONGEST_INVOICE = 100;
/** So that a link fits its QR code. All that a further payer has paid is taken off what it asks. */
const LINKED_PAYERS = 16;
const LATER_PARTS = [2, 3, 4, 5, 6, 7, 8, 9];

/** Reads an invoice's number as typed or pasted, without what cannot be seen. Reading the result changes nothing. */
export function readInvoice(text: string): string {
  const invoice = tidyReference(text.replace(/(?!\p{White_Space})[\p{Cc}\p{Cs}]/gu, ""));
  if (invoice.length > LONGEST_INVOICE) {
    throw new Error(`an invoice number has at most ${LONGEST_INVOICE} characters`);
  }
  aliasesOf(invoice); // which refuses what it cannot compare
  return invoice;
}

/** The references of docs/programmers/signing.md under which an invoice can be paid. */
export function referencesOf(invoice: string, payee: bigint) {
  const qualified = (part: string) => shortReference(`${invoice} @${payee}${part}`, payee);
  const shared = qualified("");
  const parts = LATER_PARTS.map((part) => qualified(`/${part}`));
  return { shared, parts, all: [...new Set([invoice, shared, `${invoice} @${payee}`, ...parts])] };
}

/** A payment that came under a reference. */
export type Received = verifier.StatementLine & { aliases: bigint[] };

/** Picks those out of a statement. Where a reference is hashed, only its transaction has the aliases. */
export function withAliases(client: Client, payee: bigint, lines: verifier.StatementLine[]): Promise<Received[]> {
  const complete = async (line: verifier.StatementLine) => {
    const invoice = invoiceOf(line.reference, payee);
    if (!invoice.startsWith("sha256:")) {
      return { ...line, aliases: aliasesOf(invoice) };
    }
    const { transaction } = await client.transaction(line.transaction, { signingId: client.signingId });
    return { ...line, aliases: transaction?.operations[line.operation]?.aliases ?? [] };
  };
  return Promise.all(lines.filter(({ credit, reference }) => credit > 0n && reference).map(complete));
}

/** A `loose` match may be another invoice, as 2027-1-11 is beside 2027-11-1. */
export type Likeness = "exact" | "retyped" | "loose" | undefined;

/** Returns what compares a payment with an invoice. */
export function likenessTo(
  invoice: string,
  payee: bigint,
): (payment: Pick<Received, "reference" | "aliases">) => Likeness {
  const bare = invoiceOf(invoice, payee);
  const exact = referencesOf(bare, payee).all.map(referenceOf);
  const own = aliasesOf(bare.replace(/\p{Cn}/gu, "")); // an earlier release saved requests with any character
  return ({ reference, aliases }) => {
    if (exact.includes(reference)) {
      return "exact";
    }
    // An alias drops marks, which in Thai or Hindi are vowels. A hashed number may have any.
    const isWhole = !invoiceOf(reference, payee).startsWith("sha256:") && !/\p{M}/u.test(bare.normalize("NFKD"));
    return isWhole && aliases[0] === own[0]
      ? "retyped"
      : aliases.some((alias) => own.includes(alias))
        ? "loose"
        : undefined;
  };
}

/** What a request's link says of the payments that it has counted: "35-5000_7-100" is two payers' units under its very number. */
export function countedIn(payments: Received[]): string {
  const sums = new Map<bigint | undefined, bigint>();
  payments.forEach(({ counterparty, credit }) => sums.set(counterparty, (sums.get(counterparty) ?? 0n) + credit));
  return [...sums]
    .slice(0, LINKED_PAYERS)
    .map((entry) => entry.join("-"))
    .join("_");
}

/** Reads one payer's part of {@link countedIn}. */
export const countedFor = (counted: string, payer: bigint) =>
  BigInt(new RegExp(`(?:^|_)${payer}-(\\d+)(?:_|$)`).exec(counted)?.[1] ?? 0);
