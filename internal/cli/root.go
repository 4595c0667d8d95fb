package cli

// root is the whole command line.
type root struct {
	JSON bool `help:"Print the result as one JSON object, on the last line of standard output."`

	Demo demoCmd `cmd:"" group:"Try" help:"Watch a false root get thrown out, on a real cluster."`

	Key        keyCmd        `cmd:"" group:"Use" help:"Make a key, or change who can sign for an account."`
	Deposit    depositCmd    `cmd:"" group:"Use" help:"Move money from the ledger into the exchange."`
	Balance    balanceCmd    `cmd:"" group:"Use" help:"Show what an account owns."`
	Transfer   transferCmd   `cmd:"" group:"Use" help:"Pay an account."`
	Earmark    earmarkCmd    `cmd:"" group:"Use" help:"Set money aside for a payee, and pay it on delivery."`
	Order      orderCmd      `cmd:"" group:"Use" help:"Place, cancel or list orders."`
	Withdraw   withdrawCmd   `cmd:"" group:"Use" help:"Move money from the exchange to the ledger."`
	Withdrawal withdrawalCmd `cmd:"" group:"Use" help:"Show a withdrawal's state, or wait for it."`
	Onboard    onboardCmd    `cmd:"" group:"Use" help:"Open an account for each public key of a CSV file, once."`
	Leave      leaveCmd      `cmd:"" group:"Use" help:"Take all of an account's money out, even with the operator gone."`
	Send       sendCmd       `cmd:"" group:"Use" help:"Pay an address on the base ledger."`
	Pay        payCmd        `cmd:"" group:"Use" help:"Pay every row of a CSV file, once."`
	Guard      guardCmd      `cmd:"" group:"Use" help:"Propose that it take two of three owners to spend from an account."`
	Unguard    unguardCmd    `cmd:"" group:"Use" help:"Propose that each owner act alone again."`
	Approve    approveCmd    `cmd:"" group:"Use" help:"Read another key's plan, and approve it."`
	Submit     submitCmd     `cmd:"" group:"Use" help:"Send your plan, once it is approved."`
	Markets    marketsCmd    `cmd:"" group:"Use" help:"List the assets, markets and fees."`
	Book       bookCmd       `cmd:"" group:"Use" help:"Show a market's book."`
	Trades     tradesCmd     `cmd:"" group:"Use" help:"List or follow a market's trades, or an account's."`
	Tickers    tickersCmd    `cmd:"" group:"Use" help:"Show each market's prices, and its last 24 hours."`
	Candles    candlesCmd    `cmd:"" group:"Use" help:"Show a market's candles."`
	Payments   paymentsCmd   `cmd:"" group:"Use" help:"Follow an account's payments."`
	Tx         txCmd         `cmd:"" group:"Use" help:"Look up a transaction's state and outcome."`
	Statement  statementCmd  `cmd:"" group:"Use" help:"Export an account's statement as CSV."`
	Proof      proofCmd      `cmd:"" group:"Use" help:"Get or check a proof of an account's balances."`
	Roots      rootsCmd      `cmd:"" group:"Use" help:"Show batches and the state of their roots."`
	Dispute    disputeCmd    `cmd:"" group:"Use" help:"List the disputes, or show one move by move."`

	Devnet    devnetCmd    `cmd:"" group:"Run" help:"Run a whole cluster on this machine."`
	Watch     watchCmd     `cmd:"" group:"Run" help:"Check every root yourself, and with a key fight the false ones."`
	Stake     stakeCmd     `cmd:"" group:"Run" help:"Show a challenger's stake, or take it back."`
	Ledger    ledgerCmd    `cmd:"" group:"Run" help:"Run a base-ledger node."`
	Sequencer sequencerCmd `cmd:"" group:"Run" help:"Run a sequencer."`
	Gateway   gatewayCmd   `cmd:"" group:"Run" help:"Run a gateway, which takes clients for the sequencers."`
	Relay     relayCmd     `cmd:"" group:"Run" help:"Run a relay, which serves feeds over WebSocket."`
	App       appCmd       `cmd:"" group:"Run" help:"Serve the phone app, or write its files."`
	Provide   provideCmd   `cmd:"" group:"Run" help:"Buy withdrawals for a fee, so that their payees need not wait."`
	Verifier  verifierCmd  `cmd:"" group:"Run" help:"Run a verifier."`

	Init         initCmd         `cmd:"" group:"Operate" help:"Create a chain, and write each machine's folder."`
	Configure    configureCmd    `cmd:"" group:"Operate" help:"Add, move or remove nodes, or renew the certificates."`
	Status       statusCmd       `cmd:"" group:"Operate" help:"Show the whole cluster, and what is stuck and why."`
	Asset        assetCmd        `cmd:"" group:"Operate" help:"List an asset, issue it or redeem it."`
	Market       marketCmd       `cmd:"" group:"Operate" help:"List a market, halt, reopen or close it, or set its fees."`
	Backup       backupCmd       `cmd:"" group:"Operate" help:"Back up the ledger while it runs."`
	CheckBackup  checkBackupCmd  `cmd:"" group:"Operate" help:"Look for damaged files and missing chunks in a backup of the ledger."`
	CheckArchive checkArchiveCmd `cmd:"" group:"Operate" help:"Read all of a ledger node's or a verifier's archive, and repair it."`
	Act          actCmd          `cmd:"" group:"Operate" help:"Let a stopped ledger go on: after a restore, a lost block or a lost key."`
	Rotate       rotateCmd       `cmd:"" group:"Operate" help:"Replace the key with which the sequencers post."`
	Decree       decreeCmd       `cmd:"" group:"Operate" help:"Have the validators change the chain's rules, parameters or keys."`
	Version      versionCmd      `cmd:"" group:"Operate" help:"Print the release, and the hash of its guest image."`

	Liar  liarCmd  `cmd:"" group:"Measure" help:"Assert false roots on a devnet, and defend them."`
	Load  loadCmd  `cmd:"" group:"Measure" help:"Load a running cluster on a fixed schedule, and check every answer."`
	Chaos chaosCmd `cmd:"" group:"Measure" help:"Strike a loaded cluster with seeded faults, and audit what its clients saw."`
	Crowd crowdCmd `cmd:"" hidden:"" help:"Be the clients of a storm, for chaos."`
	Rogue rogueCmd `cmd:"" hidden:"" help:"Run a devnet's validator that lies when it is told to, for chaos."`
	Audit auditCmd `cmd:"" group:"Measure" help:"Judge a record of a run against each promise."`
	Bench benchCmd `cmd:"" group:"Measure" help:"Measure a cluster or one of its parts, or drill a challenger."`
}

type benchCmd struct {
	Age     benchAgeCmd     `cmd:"" help:"Time a verifier and a ledger node on a chain that is made to look old."`
	Cluster benchClusterCmd `cmd:"" help:"Start a cluster, load it on a fixed schedule, and check every answer."`
	Drill   benchDrillCmd   `cmd:"" help:"Test that a chain's caps are safe: a window of hostile blocks, liars, and a restart."`
	Dispute benchDisputeCmd `cmd:"" help:"Attack one honest verifier with false roots, on a real cluster."`
	Feeds   benchFeedsCmd   `cmd:"" help:"Read a loaded cluster through a relay, on many connections, and check every message."`
	Flood   benchFloodCmd   `cmd:"" help:"Set every known kind of stranger on the nodes of a running devnet."`
	Reads   benchReadsCmd   `cmd:"" help:"Read accounts from one verifier of a loaded cluster, and check every answer."`
	Replay  benchReplayCmd  `cmd:"" help:"Time one verifier, from posted bytes to the root."`
}
