// Package news tells gateways what they need to know and cannot work out, since
// they run no blocks: who leads, how full the backlog is, what is posted, and the public keys.
//
// A gateway keeps a link to every sequencer. On each it sends an [Ask] that says what it has,
// gets a [Report] with the rest, and asks again. So a link carries one message at a time,
// a slow gateway costs a sequencer no memory, and a new link needs no catching up of its own.
package news

import (
	"context"
	"encoding/gob"
	"net"
	"time"

	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/peer"
)

// Protocol is the peer protocol of these links.
const Protocol = peer.News

const (
	// Every is the longest that a sequencer holds a report back. It bounds how late a gateway learns of a new leader.
	Every = 20 * time.Millisecond
	// MaxKeys are in one report, which makes it 512 KiB.
	MaxKeys = 1 << 14
	// patience is how long either side waits for the other before it hangs up.
	patience = 2 * time.Second
	// renewAfter is longer than an election.
	renewAfter = time.Second
)

// Ask says what a gateway has.
type Ask struct {
	Keys   uint64 // how many
	LogID  uint64
	Posted uint64 // the last ticket of that log
	// Room is the most that the gateway or any sequencer has for clients. See package spread.
	Room float64
	// Unlinked says that the gateway has no link to a leader for jobs. An earlier release never does.
	Unlinked bool
}

// Report is one sequencer's view.
type Report struct {
	SigningID []byte // none from an earlier release

	Term     uint64
	Leading  bool // it leads in Term, and takes jobs
	Ready    bool
	Problems []string
	// Room is the sequencer's own for clients, and MostRoom the most that any gateway has told it of.
	Room, MostRoom float64
	Busy           float64 // the share of its cores

	Pressure float64      // of the backlog
	Block    backlog.Size // the room in the next
	Slowed   string       // why that is less than usual
	Tickets  uint64
	Unposted struct{ Bytes, Chunks uint64 }
	// LogID is 0 while the sequencer is not sure of it. Marks is empty if the gateway has them all.
	LogID uint64
	Marks []backlog.Mark

	// Current says that the sequencer has run every block that it has heard of, and hears the ledger.
	Current  bool
	Height   uint64
	Edition  uint32
	KeyCount uint64
	// Keys are 32 bytes each, from the first that the gateway lacked. They are sent only under the log that it asked about.
	Keys []byte
}

// Serve answers a gateway until it or ctx ends. Report may wait up to [Every] for something to say.
func Serve(ctx context.Context, conn net.Conn, report func(Ask) *Report) {
	for in, out := gob.NewDecoder(conn), gob.NewEncoder(conn); ctx.Err() == nil; {
		var ask Ask
		_ = conn.SetDeadline(time.Now().Add(patience)) // a closed connection fails below
		if in.Decode(&ask) != nil || out.Encode(report(ask)) != nil {
			return
		}
	}
}

// Follow passes each of a sequencer's reports to take, until the link fails or ctx ends. It closes conn.
//
// It returns nil once the gateway has been unlinked for renewAfter, and the caller must then dial again. Jobs need a new
// connection, so an old one must not have a sequencer think that gateways can reach it.
func Follow(ctx context.Context, conn net.Conn, ask func() Ask, take func(Ask, *Report)) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	for in, out, proven := gob.NewDecoder(conn), gob.NewEncoder(conn), time.Now(); time.Since(proven) < renewAfter; {
		asked, report := ask(), new(Report)
		_ = conn.SetDeadline(time.Now().Add(patience))
		if err := out.Encode(asked); err != nil {
			return err
		}
		if err := in.Decode(report); err != nil {
			return err
		}
		take(asked, report)
		if !asked.Unlinked {
			proven = time.Now()
		}
	}
	return nil
}
