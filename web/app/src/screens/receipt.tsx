import { formatAddress, invoiceOf, type Operation } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { moment } from "../../../src/format.js";
import { Card, Facts, Hash } from "../../../src/parts/layout.js";
import { Nothing } from "../../../src/parts/states.js";
import { href } from "../../../src/route.js";
import { failureOf, isPayment } from "../act.js";
import { DeliveryFacts } from "../earmarks/delivery.js";
import { pageOf } from "../earmarks/parts.js";
import { withdrawalOf } from "../fast.js";
import { Confirm } from "../parts/confirm.js";
import { crowdFeeFor, PaymentFacts, type PaymentFees } from "../parts/fee.js";
import { Form, Screen } from "../parts/form.js";
import { Icon } from "../parts/icon.js";
import { Progress, StageBadge, useVerdict } from "../parts/progress.js";
import { useSession } from "../session.js";
import type { Action } from "../store.js";
import { tradingPage } from "../trade/result.js";
import { TradingResult } from "../trade/since.js";
import { feeForSpeed, Payout, WithdrawalFee } from "./payout.js";
import { destinationOf } from "./withdraw.js";

type Transfer = Operation & { kind: "transfer" | "earmark" };

function Shown({ action }: { action: Action }) {
  const chain = useChain();
  const { client, account } = useSession();
  const { tone, why } = useVerdict(action);
  const [anyway, setAnyway] = useState<PaymentFees & { operation: Transfer }>();
  const [op] = action.operations;
  const invoice = action.invoice ?? (op?.kind === "transfer" ? invoiceOf(op.reference ?? "", op.account) : "");
  if (anyway) {
    const { operation } = anyway;
    return (
      <Confirm
        title={action.title}
        operations={[operation]}
        invoice={invoice}
        label={operation.kind === "earmark" ? "Set it aside as well" : "Pay it as well"}
        onBack={() => setAnyway(undefined)}
      >
        <PaymentFacts {...anyway} invoice={invoice} asset={operation.asset} />
        {operation.kind === "earmark" && <DeliveryFacts {...operation} />}
        <p>Go on only if this is not the invoice that you paid or funded before.</p>
      </Confirm>
    );
  }
  const reviewAnyway = async (refused: Transfer) => {
    const [{ nextNumber, fee, rulesEdition }, crowdFee] = await Promise.all([
      client.references(account, []),
      crowdFeeFor(client, refused.asset),
    ]);
    const maxFee = refused.kind === "earmark" ? 2n * fee : fee;
    setAnyway({
      operation: { ...refused, after: nextNumber, ...(rulesEdition >= 3 && { maxFee }) },
      fee: maxFee,
      crowdFee,
    });
  };
  const earmark = op && "payer" in op ? { ...op, payer: BigInt(op.payer) } : action.posted?.operations[0]?.earmark;
  const payout = withdrawalOf(action);
  const to = destinationOf(action);
  const onward = tradingPage(chain, action) ?? href();
  return (
    <Screen title="Receipt" back={onward}>
      <section class="card centred" aria-label="Summary">
        <span class={`seal ${tone}`}>
          <Icon name={tone === "good" ? "check" : tone === "bad" ? "cross" : "clock"} />
        </span>
        <h2 class="summary">{action.title}</h2>
        <span role="status">
          <StageBadge action={action} />
        </span>
        <TradingResult action={action} />
        {payout && !why && <Payout action={action} payout={payout} />}
        <Progress action={action} />
        {op && isPayment(op) && failureOf(action) === "similar_reference" && (
          <Form label="It is another invoice" kind="secondary" onSubmit={() => reviewAnyway(op)} />
        )}
      </section>
      <Card title="Details">
        <Facts
          of={{
            Invoice: invoice && <bdi>{invoice}</bdi>,
            To: to && <Hash of={formatAddress(to)} whole />,
            Withdrawal: payout && `Number ${payout.number}`,
            "Fee for speed": payout && feeForSpeed(chain, action, payout),
            "Exchange’s fee": payout && <WithdrawalFee action={action} />,
            Signed: moment(action.madeMs),
            Transaction: <Hash of={action.transactionId} whole />,
          }}
        />
      </Card>
      {earmark && (
        <a class="button" href={pageOf(earmark)}>
          See how it stands
        </a>
      )}
      <a class="button" href={onward}>
        Done
      </a>
    </Screen>
  );
}

export function Receipt({ id }: { id: string }) {
  const action = useSession().actions.find((one) => one.id === id);
  return action ? <Shown action={action} /> : <Nothing title="This phone has no such receipt" />;
}
