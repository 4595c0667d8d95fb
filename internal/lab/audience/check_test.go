package audience

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/ladder"
)

func TestAReaderNoticesASkippedOrWrongMessage(t *testing.T) {
	book := func(kind string, sequence int, checksum uint32) string {
		return fmt.Sprintf(`{"type":%q,"channel":"provisional/book/0/50/100ms","provisional":true,"sequence":"%d","bids":[],"checksum":%d}`, kind, sequence, checksum)
	}
	const payment = `{"type":"update","channel":"payments/3","height":"7","payments":[{}]}`
	empty := ladder.Book{}.Checksum()
	for name, c := range map[string]struct {
		messages    []string
		gaps, wrong int64
	}{
		"nothing amiss":    {[]string{book("snapshot", 4, empty), book("update", 5, empty), payment}, 0, 0},
		"a skipped number": {[]string{book("snapshot", 4, empty), book("update", 6, empty)}, 1, 0},
		"a wrong checksum": {[]string{book("snapshot", 4, empty+1)}, 0, 1},
		"a repeated block": {[]string{payment, payment}, 0, 1},
		"another's lines":  {[]string{`{"type":"update","channel":"payments/4"}`}, 0, 1},
	} {
		a := Start(t.Context(), Config{Markets: 1, Books: 1, BooksEach: 1, Pace: "100ms"})
		a.Accounts = []uint64{3}
		r := a.newReader(0)
		for _, text := range c.messages {
			m, err := a.parse([]byte(text))
			require.NoError(t, err)
			r.take(m)
		}
		a.Stop()
		require.Equal(t, []int64{c.gaps, c.wrong}, []int64{a.Gaps.Load(), a.Wrong.Load()}, name)
	}
}
