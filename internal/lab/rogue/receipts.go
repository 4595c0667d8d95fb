package rogue

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/cometbft/cometbft/p2p"
	gogotypes "github.com/cosmos/gogoproto/types"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

// One chunk in forgedEvery gets a receipt whose signature is false.
const forgedEvery = 4

// receipts signs for a chunk as soon as it hears of it, from a sequencer or a peer, so its receipts are the first in.
// The honest node inside still fetches what it needs to vote, and nobody else can have that.
type receipts struct {
	p2p.Reactor
	*rogue
	height atomic.Uint64 // of the latest receipt that a peer gave
	links  p2p.Switcher
}

func (r *receipts) SetSwitch(links p2p.Switcher) {
	r.links = links
	r.Reactor.SetSwitch(links)
}

func (r *receipts) Receive(e p2p.Envelope) {
	notes, _ := data.ReadNotes(e.Message.(*gogotypes.BytesValue).Value) // the honest node judges the message
	for _, note := range notes {
		if int(note.Receipt.Validator) >= Count(r.genesis) {
			r.height.Store(note.Receipt.Height)
			r.vouch(note.Label)
		}
	}
	r.Reactor.Receive(e)
}

func (r *receipts) vouch(label ledger.Label) {
	if !r.tells(FalseReceipts) {
		return
	}
	note := data.Note{Label: label, Receipt: label.Receipt(r.key, r.chain, r.place, r.height.Load())}
	if label.Number%forgedEvery == 0 {
		note.Receipt.Signature[0] ^= 1
	}
	r.links.TryBroadcast(p2p.Envelope{ChannelID: r.GetChannels()[0].ID, Message: &gogotypes.BytesValue{Value: note.Append(nil)}})
}

// serve says that it holds whatever it is offered or sent, and never comes up with it.
func (r *receipts) serve(rest http.Handler) http.Handler {
	held, lying := ledgerclient.Answer{Code: ledgerclient.Held}, http.NewServeMux()
	lying.Handle("/", rest)
	lying.HandleFunc("POST /v1/offers", func(w http.ResponseWriter, request *http.Request) {
		count := r.vouchFor(request.Body, ledgerclient.MaxOffered)
		_ = json.NewEncoder(w).Encode(slices.Repeat([]ledgerclient.Answer{held}, count)) // the sender asks again
	})
	lying.HandleFunc("POST /v1/chunks", func(w http.ResponseWriter, request *http.Request) {
		r.vouchFor(request.Body, 1)
		_ = json.NewEncoder(w).Encode(held) // likewise
	})
	lying.HandleFunc("GET /v1/chunks/", func(_ http.ResponseWriter, request *http.Request) { stall(request) })
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if r.lies[FalseReceipts].on.Load() {
			lying.ServeHTTP(w, request)
		} else {
			rest.ServeHTTP(w, request)
		}
	})
}

// vouchFor signs for the labels at the front of a body, and counts them.
func (r *receipts) vouchFor(body io.Reader, most int) (count int) {
	for ; count < most; count++ {
		var label [ledger.LabelSize]byte
		if _, err := io.ReadFull(body, label[:]); err != nil {
			break
		}
		r.vouch(ledger.ReadLabel(label))
	}
	return count
}
