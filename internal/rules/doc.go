// Package rules is the exchange: a total function from a state and a frame of
// posted bytes to the next state.
//
// It is written once and built twice. Natively it runs over a [state.Store] and
// can record what happened. With the guest tag it is compiled for the machine
// that settles disputes, where [Host] is a few system calls. So the files
// without a build tag use no allocation, globals, strings, interfaces, closures
// or recursion, and reach the state only by copying 64-byte cells in and out.
//
// Because cells are copied, one rule keeps the money right: no function holds a
// copy of a cell across a call that may store it. A payment loads, changes and
// stores the payer, and only then loads the payee, who may be the same account.
//
// Every loop has a small fixed bound or spends work on each turn. Say Ann has
// two asks resting at 100, and Bob sends a buy that takes both and rests its
// remainder. He spends 4 units for the order and 8 for each fill, whatever else
// the book holds: Ann's orders are found by a trie on price, 8 nodes deep, and
// unlinked from a tree on her own names for them, at most 21 deep. Had Bob run
// out of work after one fill, that fill would stand and the rest be dropped.
//
// Nothing can overflow once it is inside. Deposits keep each asset's total
// within 64 bits, and every balance, hold and price level is part of a total.
package rules
