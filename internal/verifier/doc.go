// Package verifier is the node that checks the rollup from the ledger alone.
package verifier
