package feedrelay

import (
	"encoding/json/jsontext"
	"fmt"
	"strconv"
	"time"

	"github.com/tidewell/quayside/internal/sys/ladder"
)

// draft is an [api.RelayMessage] in JSON, which lacks its last brace.
type draft []byte

func newDraft(kind, channel string) draft {
	d := appendText(append(make([]byte, 0, 256), `{"type":`...), kind)
	return draft(d).text("channel", channel)
}

func appendText[Text string | []byte](to []byte, text Text) []byte {
	to, _ = jsontext.AppendQuote(to, text) // it replaces what is not UTF-8
	return to
}

// appendLong quotes a 64-bit number, as the rest of the API does.
func appendLong(to []byte, n uint64) []byte {
	return append(strconv.AppendUint(append(to, '"'), n, 10), '"')
}

func (d draft) field(name string) draft {
	return append(append(append(d, `,"`...), name...), `":`...)
}

func (d draft) text(name, value string) draft {
	if value == "" {
		return d
	}
	return appendText(d.field(name), value)
}

func (d draft) flag(name string, set bool) draft {
	if !set {
		return d
	}
	return append(d.field(name), "true"...)
}

func (d draft) long(name string, n uint64) draft { return appendLong(d.field(name), n) }

func (d draft) stamp(at time.Time) draft { return d.long("relayTimeUs", uint64(at.UnixMicro())) }

func (d draft) list(name string, length int, item func(to []byte, i int) []byte) draft {
	d = append(d.field(name), '[')
	for i := range length {
		if i > 0 {
			d = append(d, ',')
		}
		d = item(d, i)
	}
	return append(d, ']')
}

func (d draft) levels(b ladder.Book) draft { return d.side("bids", b.Bids).side("asks", b.Asks) }

func (d draft) side(name string, levels []ladder.Level) draft {
	return d.list(name, len(levels), func(to []byte, i int) []byte {
		to = appendLong(append(to, `{"price":`...), levels[i].Price)
		return append(appendLong(append(to, `,"lots":`...), levels[i].Lots), '}')
	})
}

func (d draft) checksum(b ladder.Book) draft {
	return strconv.AppendUint(d.field("checksum"), uint64(b.Checksum()), 10)
}

func (d draft) done() []byte { return append(d, '}') }

// code is how a program tells one error from another.
type code string

const (
	badRequest    code = "bad_request"
	noSuchChannel code = "no_such_channel"
	tooMany       code = "too_many"
	tooOld        code = "too_old"
	tooSlow       code = "too_slow"
	full          code = "full"
	unavailable   code = "unavailable"
	restored      code = "restored"
)

// refused is an error to tell a reader.
type refused struct {
	code   code
	reason string
}

func refusal(c code, format string, args ...any) *refused {
	return &refused{c, fmt.Sprintf(format, args...)}
}

func (r *refused) Error() string { return r.reason }

func (r *refused) message(channel string) []byte {
	return newDraft("error", channel).text("code", string(r.code)).text("reason", r.reason).done()
}
