import { invoiceOf, type Operation, referenceOf, type verifier } from "@tidewell/quayside";
import { isPayment } from "../act.js";
import { referencesOf } from "../invoice.js";
import { useSession } from "../session.js";

/** Returns what gives an invoice number as people know it: with no ending, and unhashed if this phone has it. */
export function useInvoices(): (of: verifier.StatementLine | verifier.Earmark) => string {
  const { account, actions, requests } = useSession();
  return (of) => {
    const named = "payee" in of ? of : (of.earmark ?? of);
    const { reference } = named;
    const payee = "payee" in named ? named.payee : named.credit > 0n ? account : (named.counterparty ?? account);
    const invoice = invoiceOf(reference, payee);
    if (!invoice.startsWith("sha256:")) {
      return invoice;
    }
    const isAsked = (asked: string) => referencesOf(asked, account).all.map(referenceOf).includes(reference);
    const isSent = (op?: Operation) =>
      op && isPayment(op) && BigInt(op.account) === payee && referenceOf(op.reference ?? "") === reference;
    const typed =
      payee === account
        ? requests.find((request) => isAsked(request.reference))?.reference
        : actions.find(({ operations }) => isSent(operations[0]))?.invoice;
    return typed ?? invoice;
  };
}
