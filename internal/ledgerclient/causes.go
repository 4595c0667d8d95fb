package ledgerclient

// A ledger node that makes no block has one of these in its status's problem.
const (
	// LostBlock is said by a stalled node that may vote for no block but one that it has lost.
	LostBlock = "this node is bound to a block that it signed and has lost"
	// FromBackup is said by a node that has blocks and no record of its votes, while no peers show that the ledger has lost nothing.
	FromBackup = "this node was restored from a backup, and waits for peers that were not, or else for `quayside act`"
	// AwaitsChallenger is said by a node that keeps the ledger still until a challenger has replayed it.
	AwaitsChallenger = "waits until a challenger under `verifiers` in its node.toml stands at the last block"
	// AfterRestore is said by such a node if it has the first block after a restore.
	AfterRestore = "the ledger was restored, and " + AwaitsChallenger
	// Disputed is said in its place if a listed verifier will never follow that restore.
	Disputed = "a verifier knows of later validators than those who signed the restore"
	// RolledBack is said by a node that has been shown a signed block which it does not have.
	RolledBack = "the ledger has been rolled back, and goes on only after `quayside act --lossy`"
	// OldGenesis is said by a node that has no block, and will not help to make the first.
	OldGenesis = "this node has no block, and no word that the chain is new, so it may have begun elsewhere"
	// AwaitsSigners is said by a node that has signed an act which too few others have.
	AwaitsSigners = "waits for the other signers"
	// AwaitsAct is said by a node that has been told to make no more blocks in its era.
	AwaitsAct = "waits for `quayside act`"
	// AwaitsMove is said on a chain that has the ranked game, whole chunks or edition 0.
	AwaitsMove = "this chain has rules from before 0.2.0, and makes no block until it is moved"
	// NotAValidator is said by a newcomer, and by a node that has been removed.
	NotAValidator = "this node's key is not a validator"
)
