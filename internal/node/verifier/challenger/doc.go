// Package challenger plays the dispute game for one key: it backs the true
// roots, answers every duel and takes back the stakes that it has replaced.
//
// Package player says what the ledger's state calls for. The [Scheduler] adds
// what takes time: which moves to work out and by when, what to send again, and
// when the node's other work must give way. It has no clock, socket or file:
//
//	block ──▶ Observe ──▶ work to start, work to abandon
//	move  ──▶ Worked
//	          Flush   ──▶ transactions to send
//	delay ──▶ Sent
//
// A [Challenger] is the shell that runs it in a node. A simulator runs the same
// scheduler with delays and crashes of its choosing.
//
// The scheduler holds only work in progress, and every block says afresh what
// is due. So a restart needs no special path. For the same reason two machines
// can play with one key: they make the same moves, and whichever is first lands.
package challenger
