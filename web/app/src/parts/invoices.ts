import { invoiceOf, referenceOf, type verifier } from "@tidewell/quayside";
import { referencesOf } from "../invoice.js";
import { useSession } from "../session.js";

/** Returns what gives a payment's invoice number as people know it: with no ending, and unhashed if this phone has it. */
export function useInvoices(): (line: verifier.StatementLine) => string {
  const { account, actions, requests } = useSession();
  return ({ reference, credit, counterparty, transactionId }) => {
    const invoice = invoiceOf(reference, credit > 0n ? account : (counterparty ?? account));
    if (!invoice.startsWith("sha256:")) {
      return invoice;
    }
    const isAsked = (asked: string) => referencesOf(asked, account).all.map(referenceOf).includes(reference);
    const typed =
      credit > 0n
        ? requests.find((request) => isAsked(request.reference))?.reference
        : actions.find((action) => action.transactionId === transactionId)?.invoice;
    return typed ?? invoice;
  };
}
