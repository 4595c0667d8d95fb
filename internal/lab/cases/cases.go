// Package cases is one table of what a client must say, which the Go, TypeScript
// and Python clients and the command line all pass. A guard that one of them
// gains belongs in cases.json, so that the others cannot lack it.
package cases

import (
	"bytes"
	_ "embed"
	"encoding/json"
)

//go:embed cases.json
var file []byte

// Table is cases.json. Its cases are for a devnet with the sample's assets and markets.
type Table struct {
	Amounts   []Amount
	Addresses []Address
	Invoices  []Invoice
	Owners    []Owner
	Hints     []Hint
	Plans     []Plan
	// DevelopmentKeys must be refused as owners of money on any chain but a devnet.
	DevelopmentKeys []string `json:"development_keys"`
	Stories         []Story
}

// Amount is a text that reads as Units of asset 0, unless its error must contain Refused.
type Amount struct {
	Text, Refused string
	Units         uint64
}

// Address is where a withdrawal goes, unless it must be refused, before anything is sent, with these words.
// One that is Bare has no checksum. The libraries refuse that from a person, and commands unless the ledger knows it.
type Address struct {
	Name, Text, Refused string
	Bare                bool
}

// Invoice is what a reference that is Typed for a Payee stands for, and the Aliases that its payment carries, unless that
// must be Refused. If its number has served another payee it is posted as Shared, whose invoice is then read as Shown.
// If it has a Tidy form, commands and the app post that, and only the libraries refuse it.
// Whole is set if it would be hashed with its payee's number. A plain transfer then refuses it, and one with aliases posts Shared, and adds this alias.
type Invoice struct {
	Typed, Invoice, Shared, Shown, Tidy, Refused string
	Payee                                        uint64
	Aliases, Whole                               []string
}

// Hint has in hex what comes before a payment with a highest fee of 5: a Plain one, and one with aliases.
type Hint struct {
	Reference, Plain, Aliased string
	Payee                     uint64
}

// Plan has its Operations so many Times, a letter for each: p pays 100 cents to account n as INV-n, where n is its place from 0; k adds the
// proposer's public key as a paying key, with 500 of asset 1 and 2 in fees; g guards with that key; u unguards. The proposer's seed is 32 bytes
// of 1. It is key 4 of account 3, the chain's id is 1 and zeros, and its signing id 2 and zeros. The last block is 900, the first step 2^60,
// and the fee for a reference 5.
type Plan struct {
	Name, Operations, Code, Refused string
	Times, Steps                    int
	Approver                        *uint64
}

// Owner is a key that has signed so often in its Own account, and in an Other to which it was added later, and where it may be Revoked.
// Signs and Cancels say whether a signer and a canceller take the first unnamed.
type Owner struct {
	Name                    string
	Own, Other              uint64
	Revoked, Signs, Cancels bool
}

// Story is what one new client does for a new payer, who has 100 USD, and a new payee.
type Story struct {
	Name string
	// Sequencers and Verifiers are the kinds of node that the client is given: see [StandIn].
	// By default it has the devnet's own.
	Sequencers, Verifiers []string
	Steps                 []Step
	Paid                  uint64 // cents that the payee has gained at the end
	Resting               bool   // the payer starts with the order of an "order" step, and must end with none
	Libraries             bool   // no command has its steps
}

// Step is one call, with the word for how it must end.
//
//	transfer   pays the payee Amount, under Reference if there is one
//	order      buys one lot at one tick in market 0; if it is "ok", it must have a last block
//	replace    moves that order to two ticks, likewise
//	fok        is an "order" that is fill-or-kill, and market one that is a market order, with 0.5% of slippage
//	expiring   is an "order" that ends with Block
//	switch     sets the payer's dead man's switch to Block, or turns it off if that is 0
//	cancel_all cancels the payer's orders, in the way that needs no verifier, and waits until that is posted
//	statement  reads the payer's and the payee's; the references on each must be References
//	find       looks up the transaction with ID, or else the last transfer's
//	book       follows market 0's book until it has an ask
//	trades     follows the trades from the first transaction until there is one
//	hurry      reads the payer's account, with a limit of 400 ms, until that succeeds
//
// Want is "ok", an operation's outcome, "unknown", "unconfirmed", "other_chain", "not_found" or "short_history".
type Step struct {
	Do, Amount, Reference, ID, Want string
	References                      []string
	Block                           uint64
}

// Load returns the table.
func Load() (t Table) {
	decoder := json.NewDecoder(bytes.NewReader(file))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&t); err != nil {
		panic(err) // the file is part of the build
	}
	return t
}
