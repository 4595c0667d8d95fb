package feedrelay

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewell/quayside/internal/core/exchange"
)

type kind uint8

// The kinds of channel. Those up to payments tell events, which can be resumed. The others tell a state.
const (
	trades kind = iota
	orders
	fills
	payments
	book
	ticker
	candles
	account
)

var kinds = map[string]kind{
	"trades": trades, "orders": orders, "fills": fills, "payments": payments, "book": book, "best": book, "ticker": ticker, "candles": candles,
	"account": account,
}

func (k kind) tellsEvents() bool { return k <= payments }
func (k kind) ofAccount() bool   { return k.tellsEvents() && k != trades || k == account }

// A channel has few variants, so that many readers share each message.
var (
	depths    = []int{best, 10, 50, 500}
	paces     = map[string]pace{"instant": instant, "100ms": paced}
	intervals = map[string]uint32{"1m": 60, "5m": 300, "15m": 900, "30m": 1800, "1h": 3600, "4h": 14_400, "1d": 86_400}
)

// best is the depth of a book that is sent whole each time.
const best = 1

// pace says when a book's changes are sent.
type pace uint8

const (
	eachBlock pace = iota
	instant
	paced
)

// channel is what a reader subscribes to.
type channel struct {
	kind    kind
	pace    pace
	cohort  uint8 // if it is paced
	depth   uint16
	number  uint32 // of the market or the account
	seconds uint32 // of a candle
}

func (c channel) provisional() bool { return c.pace != eachBlock }

// channel returns the one that a name means to this reader.
func (r *reader) channel(name string) (channel, error) {
	c, err := parseChannel(name)
	if c.pace == paced {
		c.cohort = r.cohort
	}
	return c, err
}

// parseChannel takes only one spelling of each channel, since messages repeat the name and clients match on it.
func parseChannel(name string) (c channel, err error) {
	rest, provisional := strings.CutPrefix(name, "provisional/")
	next := func() (word string) {
		word, rest, _ = strings.Cut(rest, "/")
		return word
	}
	refuse := func(format string, args ...any) (channel, error) {
		return c, refusal(noSuchChannel, "%.80q is no channel: %s", name, fmt.Sprintf(format, args...))
	}
	word := next()
	var ok bool
	c.kind, ok = kinds[word]
	if !ok || c.kind != book && provisional != (c.kind == account) {
		return refuse("it must start with book, best, provisional/book, provisional/best, provisional/account, trades, ticker, candles, orders, fills or payments")
	}
	c.number, ok = plainNumber(next())
	if !ok {
		return refuse("%s/ takes a market's or an account's number, in digits alone, such as %[1]s/3", word)
	}
	switch word {
	case "account":
		if c.pace = instant; c.number >= exchange.MaxAccountNumber {
			return refuse("no account can have that number")
		}
	case "best":
		c.depth = best
	case "book":
		depth, _ := plainNumber(next())
		if !slices.Contains(depths[1:], int(depth)) {
			return refuse("a book's market must be followed by a depth: /10, /50 or /500")
		}
		c.depth = uint16(depth)
	case "candles":
		c.seconds, ok = intervals[next()]
		if !ok {
			return refuse("it must end with an interval: /1m, /5m, /15m, /30m, /1h, /4h or /1d")
		}
	}
	if provisional && c.kind == book {
		c.pace, ok = paces[next()]
		if !ok {
			return refuse("it must end with a pace: /instant or /100ms")
		}
	}
	if rest != "" || strings.HasSuffix(name, "/") {
		return refuse("it has too many parts")
	}
	return c, nil
}

func plainNumber(text string) (_ uint32, ok bool) {
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil || strconv.FormatUint(number, 10) != text {
		return 0, false
	}
	return uint32(number), true
}
