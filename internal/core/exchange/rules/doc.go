// Package rules is the exchange from edition 2 on: a total function from a state and a frame of
// posted bytes to the next state. Under an edition whose image is retired, it must give that image's roots.
//
// It is written once and built twice. Natively it runs over a [state.Store] and
// can record what happened. With the guest tag it is compiled for the machine
// that settles disputes, where [Host] is a few system calls. So the files
// without a build tag use no allocation, globals, strings, interfaces, closures
// or recursion, and reach the state only through the host, in 64-byte cells.
//
// A cell may be a copy, so one rule keeps the money right: no function holds a
// cell across a call that may change it. A payment is done with the payer before
// it gets the payee, who may be the same account.
//
// A market reads no account. It asks once whether an order is funded, and leaves a
// list of what happened to resting orders, from which the balances follow.
//
// Every loop has a small fixed bound or spends work on each turn. Say Ann has
// two asks resting at 100, and Bob sends a buy that takes both and rests its
// remainder. He spends 4 units for the order and 8 for each fill, whatever else
// the book holds: Ann's orders are found by a trie on price, at most 8 deep, and
// unlinked from a trie on her own names for them, at most 15 deep. Had Bob run
// out of work after one fill, that fill would stand and the rest be dropped.
//
// Nothing can overflow once it is inside. Deposits keep each asset's total
// within 64 bits, and every balance, hold and price level is part of a total.
package rules
