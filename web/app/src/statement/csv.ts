/** A statement as CSV, byte for byte as `quayside statement` writes it. It draws nothing. */
import { type Catalog, invoiceOf, verifier } from "@tidewell/quayside";
import { bare } from "../../../src/format.js";

const COLUMNS = [
  ...(["time", "block", "transaction", "id", "reason", "counterparty", "asset", "credit", "debit", "balance"] as const),
  ...(["reference", "invoice", "market", "order", "side", "price", "fee", "signer", "approver"] as const),
  ...(["earmark", "payer", "payee", "step", "remaining"] as const),
];

type Row = Partial<Record<(typeof COLUMNS)[number], string | number | bigint>>;

/** A spreadsheet set for another country splits cells at semicolons and tabs, even inside our quotes. */
const FORMULA = /(^|[;,\t\r\n])(["\s\p{C}]*)([=+\-@＝＋－＠])/gu;

/** Writes text so that no spreadsheet takes any of it for a formula. */
export function cell(text: string): string {
  const inert = text.replace(FORMULA, "$1$2'$3");
  return /[",\r\n]|^\s|^\\\.$/.test(inert) ? `"${inert.replaceAll('"', '""')}"` : inert;
}

const row = (cells: Row) => `${COLUMNS.map((name) => cell(String(cells[name] ?? ""))).join()}\n`;
const plain = (amount: string) => bare(amount).replaceAll(",", "");
const instant = (ms: number | bigint) => new Date(Number(ms)).toISOString().replace(/\.\d+/, "");

/** Turns a statement's pages into text, one at a time. It throws if they do not add up. */
export class Sheet {
  readonly #catalog: Catalog;
  /** Of each asset that has had its opening row. */
  readonly #balances = new Map<number, bigint>();
  #next: bigint | undefined;

  constructor(
    readonly account: bigint,
    catalog: Catalog,
  ) {
    this.#catalog = catalog;
  }

  page({ from, next, opening, closing, lines }: verifier.GetStatementResponse): string {
    const rows: string[] = [];
    if (this.#next === undefined) {
      this.#next = from;
      rows.push(`${COLUMNS.join()}\n`, ...opening.map(({ asset, amount }) => this.#open(asset, amount)));
    }
    check(from === this.#next && this.#holds(opening), this.#next);
    for (const line of lines) {
      const before = this.#balances.get(line.asset);
      check((before ?? 0n) + line.credit - line.debit === line.balance, line.transaction);
      rows.push(before === undefined ? this.#open(line.asset, 0n) : "", row(this.#entry(line)));
      this.#balances.set(line.asset, line.balance);
    }
    check(this.#holds(closing), next);
    this.#next = next;
    return rows.join("");
  }

  /** The closing balances: at a time, or else after a block. */
  close(at: { ms: number } | { block: bigint }): string {
    const when = "ms" in at ? { time: instant(at.ms) } : at;
    return [...this.#balances]
      .sort(([a], [b]) => a - b)
      .map(([asset, units]) => row({ ...when, reason: "closing balance", ...this.#balance(asset, units) }))
      .join("");
  }

  #open(asset: number, units: bigint): string {
    this.#balances.set(asset, units);
    return row({ reason: "opening balance", ...this.#balance(asset, units) });
  }

  #holds(amounts: verifier.AssetAmount[]): boolean {
    const told = new Map(amounts.map(({ asset, amount }) => [asset, amount]));
    return [...told.keys(), ...this.#balances.keys()].every(
      (asset) => (told.get(asset) ?? 0n) === (this.#balances.get(asset) ?? 0n),
    );
  }

  #amount(asset: number, units: bigint): string {
    return plain(this.#catalog.formatAmount(asset, units));
  }

  #balance(asset: number, units: bigint): Row {
    return { asset: this.#catalog.asset(asset).symbol, balance: this.#amount(asset, units) };
  }

  #entry(line: verifier.StatementLine): Row {
    const { asset, credit, debit, transaction, reason, counterparty, reference, fill, signer, approver, earmark } =
      line;
    const isNote = earmark !== undefined && credit === 0n && debit === 0n;
    const payee = debit > 0n ? (counterparty ?? 0n) : this.account;
    return {
      time: instant(line.timeMs),
      block: line.height,
      transaction,
      id: line.transactionId,
      reason,
      counterparty,
      ...(!isNote && { [debit > 0n ? "debit" : "credit"]: this.#amount(asset, debit > 0n ? debit : credit) }),
      ...this.#balance(asset, line.balance),
      reference,
      invoice: invoiceOf(reference, payee),
      signer,
      approver,
      ...(fill && this.#trade(fill, asset)),
      ...(earmark && {
        earmark: earmark.reference,
        payer: earmark.payer,
        payee: earmark.payee,
        step: this.#amount(asset, line.earmarkStep),
        remaining: this.#amount(asset, earmark.remaining),
      }),
    };
  }

  /** Only one of a trade's lines has its fee, so that the column can be summed. */
  #trade(fill: verifier.Fill, asset: number): Row {
    const { name, base, quote } = this.#catalog.market(fill.market);
    return {
      market: name,
      order: fill.orderId,
      side: fill.side === verifier.OrderSide.SELL ? "sell" : "buy",
      price: plain(this.#catalog.formatPrice(fill.market, fill.price)),
      fee: asset === base ? this.#amount(quote, fill.fee) : "",
    };
  }
}

function check(addsUp: boolean, transaction: bigint): void {
  if (!addsUp) {
    throw new Error(`the verifier’s statement does not add up at transaction ${transaction}, so it was not saved`);
  }
}
