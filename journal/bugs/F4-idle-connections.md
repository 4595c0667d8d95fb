# F4: idle connections kept a defender out

Status: fixed

- **How it showed.** It restarted, could not reconnect, and a false root became final.
- **Cause.** A full port refused the newcomer.
- **Fix.** A full port closes another connection, and stakers prove their keys for room of their own.
- **Test.** `serve.TestStrangersCostABoundedAmountAndOthersAreServed/idle_connections`. With the fix undone, the run shuts the staker out.
- **Cost.** Clients behind one proxy share one allowance.
- **Other options, failed attempts and later readings:** [client-budget](../client-budget.md), [failed-before](../failed-before.md).
