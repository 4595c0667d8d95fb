package audience

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/feedrelay"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/ladder"
)

// perAddress connections come from each loopback address, since the search for a free port slows as they run out.
const perAddress = 8000

var seed = maphash.MakeSeed()

// message is the plain fields of a relay's. The rest is decoded only once, however many readers get it.
type message struct {
	Type        string `json:"type"`
	Channel     string `json:"channel"`
	SigningID   string `json:"signingId"`
	More        bool   `json:"more"`
	Height      uint64 `json:"height,string"`
	Sequence    uint64 `json:"sequence,string"`
	RelayTimeUs int64  `json:"relayTimeUs,string"`

	text []byte
	book atomic.Pointer[ladder.Book] // after it, once its checksum has been checked
}

func (a *Audience) parse(text []byte) (*message, error) {
	hash := maphash.Bytes(seed, text)
	if known, ok := a.shared.Load(hash); ok {
		return known.(*message), nil
	}
	m := &message{text: bytes.Clone(text)}
	if list := bytes.Index(text, []byte(`":[`)); list >= 0 {
		text = append(text[:list], `":0}`...)
	}
	if err := json.Unmarshal(text, m); err != nil {
		return nil, err
	}
	if m.Sequence != 0 || m.Type == "heartbeat" || strings.HasPrefix(m.Channel, "ticker/") {
		a.shared.Store(hash, m)
	}
	return m, nil
}

type reader struct {
	*Audience
	index     int
	channels  map[string]*channel
	signingID string
	height    atomic.Uint64 // of the last heartbeat that vouched for all its channels
}

// channel is what a reader has been told on one.
type channel struct {
	market    uint32
	ofAccount bool
	after     *uint64
	events    digest
	unfolded  []*message

	// These are of the present connection.
	subscribed bool
	parts      []*message
	last       *message
}

func (a *Audience) newReader(i int) *reader {
	r := &reader{Audience: a, index: i, channels: map[string]*channel{
		fmt.Sprint("orders/", a.Accounts[i]):   {ofAccount: true},
		fmt.Sprint("payments/", a.Accounts[i]): {ofAccount: true},
		fmt.Sprint("ticker/", i%a.Markets):     {market: uint32(i % a.Markets)},
	}}
	for k := 0; i < a.Books && k < a.BooksEach; k++ {
		market := uint32((i + k) % a.Markets)
		r.channels[fmt.Sprintf("provisional/book/%d/%d/%s", market, Depth, a.Pace)] = &channel{market: market}
	}
	return r
}

func (r *reader) run(ctx context.Context) {
	defer r.foldAll()
	for turn := 0; ; turn++ {
		err := r.attend(ctx, turn%len(r.Relays))
		if !clock.Sleep(ctx, rand.N(time.Second/2)) {
			return
		}
		r.failure.Store(&err)
		r.Reconnects.Add(1)
	}
}

func (r *reader) dial(ctx context.Context, address string) (*websocket.Conn, error) {
	r.dialling <- struct{}{}
	defer func() { <-r.dialling }()
	from := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(1+r.index/perAddress))}}
	dialer := websocket.Dialer{NetDialContext: from.DialContext, WriteBufferSize: 256, HandshakeTimeout: 10 * time.Second}
	ws, response, err := dialer.DialContext(ctx, "ws://"+address+feedrelay.Path, nil)
	if err != nil {
		return nil, err
	}
	return ws, response.Body.Close()
}

// attend returns why its connection ended.
func (r *reader) attend(ctx context.Context, relay int) error {
	ws, err := r.dial(ctx, r.Relays[relay])
	if err != nil {
		return err
	}
	defer ws.Close()
	defer context.AfterFunc(ctx, func() { _ = ws.Close() })()
	for name, c := range r.channels {
		c.subscribed, c.parts, c.last = false, nil, nil
		if ws.WriteJSON(&api.RelayRequest{Subscribe: []string{name}, After: c.after, SigningId: r.signingID}) != nil {
			break // reading says why
		}
	}
	awaited := len(r.channels)
	defer func() {
		if awaited == 0 {
			r.seated[relay].Add(-1)
		}
	}()
	for text := new(bytes.Buffer); ; text.Reset() {
		m, err := r.read(ws, text)
		if err != nil {
			return err
		}
		r.take(m)
		if m.Type == "subscribed" {
			awaited--
			if awaited == 0 {
				r.seated[relay].Add(1)
			}
		} else if m.Type == "heartbeat" && awaited == 0 {
			r.height.Store(m.Height)
		}
	}
}

func (r *reader) read(ws *websocket.Conn, text *bytes.Buffer) (*message, error) {
	_, from, err := ws.NextReader()
	if err == nil {
		_, err = text.ReadFrom(from)
	}
	if err != nil {
		return nil, err
	}
	now := time.Now()
	m, err := r.parse(text.Bytes())
	switch {
	case err != nil:
		r.blame(&r.Wrong, "a message is not JSON: %v", err)
	case m.Type == "error":
		err = fmt.Errorf("the relay said %s", m.text)
	case m.Channel != "" && m.RelayTimeUs != 0 && r.measuring.Load():
		r.delays[max(0, min(delaySteps-1, now.Sub(time.UnixMicro(m.RelayTimeUs))/delayStep))].Add(1)
	}
	return m, err
}

func (r *reader) take(m *message) {
	switch c := r.channels[m.Channel]; {
	case m.Type == "hello":
		r.signingID = m.SigningID
	case m.Type == "heartbeat":
		for _, c := range r.channels {
			if c.subscribed && c.ofAccount {
				c.after = &m.Height
			}
		}
	case c == nil:
		r.blame(&r.Wrong, "a reader was sent %.200s", m.text)
	case m.Type == "subscribed":
		c.subscribed, c.after = true, new(m.Height)
	case m.Type == "ended" || m.Type == "stalled":
	case c.ofAccount:
		r.takeEvents(c, m)
	case m.Sequence != 0:
		r.takeLevels(c, m)
	default:
		c.last = m
	}
}
