import type { Client } from "@tidewell/quayside";
import { useChain } from "../../../src/chain.js";
import { Facts } from "../../../src/parts/layout.js";

export interface PaymentFees {
  /** For its reference. */
  fee: bigint;
  crowdFee: bigint;
}

export const isListed = ({ chain }: Client, asset: number) =>
  asset >= (JSON.parse(chain.genesisJson) as { assets: unknown[] }).assets.length;

/** What a payee's first balance of a listed asset may cost. No node says whether their room is half full. */
export async function crowdFeeFor(client: Client, asset: number): Promise<bigint> {
  if (!isListed(client, asset)) {
    return 0n;
  }
  await client.refreshFees();
  return client.chain.crowdFee;
}

export function PaymentFacts({ invoice, asset, fee, crowdFee }: PaymentFees & { invoice?: string; asset: number }) {
  const chain = useChain();
  const sure = fee ? chain.amount(0, fee) : "None";
  return (
    <>
      <Facts
        of={{
          Invoice: invoice && <bdi>{invoice}</bdi>,
          Fee: crowdFee ? `up to ${chain.amount(0, fee + crowdFee)}` : sure,
        }}
      />
      {crowdFee > 0n && (
        <p class="quiet">
          You pay {chain.amount(0, crowdFee)}
          {fee > 0n && " of that"} only if the exchange is crowded and the payee has no{" "}
          {chain.catalog.asset(asset).symbol}.
        </p>
      )}
    </>
  );
}
