package cli

import (
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

type feedFlags struct {
	From      *uint64 `help:"Follow from the transaction with this number. By default, from now."`
	SigningID string  `name:"signing-id" placeholder:"HEX" help:"The signing id under which that number was told. A chain that has been restored needs it."`
}

// feedPlace is where a feed goes on.
type feedPlace struct {
	next             uint64
	signingID, chain string
}

func (f feedFlags) start(c *client.Client, now *api.Position) feedPlace {
	if f.From == nil {
		return placeRead(c, now.Transactions)
	}
	return feedPlace{*f.From, f.SigningID, c.Genesis().ID().String()}
}

// placeRead returns the place of a number that one of the client's own reads has named.
func placeRead(c *client.Client, number uint64) feedPlace {
	return feedPlace{number, c.SeenSigningID().String(), c.Genesis().ID().String()}
}

func (p feedPlace) flags() string {
	if p.signingID == "" || p.signingID == p.chain {
		return fmt.Sprint("--from ", p.next)
	}
	return fmt.Sprintf("--from %d --signing-id %s", p.next, p.signingID)
}

type feedMessage interface {
	GetNext() uint64
	GetSigningId() string
}

// followFeed prints the messages that have anything in them.
func followFeed[Message feedMessage](ctx context.Context, out *Output, feed iter.Seq2[Message, error], at feedPlace, describe func(Message) []string) error {
	for update, err := range feed {
		if ctx.Err() != nil {
			out.Progress("Go on from here with %s.", at.flags())
			break
		}
		if err == nil {
			if lines := describe(update); len(lines) > 0 {
				err = out.Result(update, "%s", strings.Join(lines, "\n"))
			}
		}
		if err != nil {
			return fmt.Errorf("%w; the feed stopped at %s", err, at.flags())
		}
		at.next, at.signingID = update.GetNext(), update.GetSigningId()
	}
	return nil
}
