package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

// relayStep is a request that a scripted relay awaits, or else a message that it sends.
type relayStep map[string]any

// scriptedRelays returns a client whose relay plays one list of steps on each connection, and then hangs up.
func scriptedRelays(t *testing.T, connections ...[]relayStep) *Client {
	t.Helper()
	g := new(Genesis)
	var turn atomic.Int64
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ws, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if !assert.NoError(t, err) {
			return
		}
		defer ws.Close()
		steps, history := connections[turn.Add(1)-1], g.ID()
		if steps[0]["restored"] != nil {
			history[len(history)-1]++
		}
		_ = ws.WriteJSON(relayStep{"type": "hello", "chainId": g.ID().String(), "signingId": history.String()})
		for _, step := range steps {
			if step["asked"] != nil {
				assert.Equal(t, step["asked"], readRequest(ws))
			} else {
				_ = ws.WriteJSON(step)
			}
		}
		_ = ws.WriteMessage(websocket.CloseMessage, nil)
		_, _ = io.Copy(io.Discard, ws.NetConn()) // or closing could destroy what was sent
	}))
	t.Cleanup(relay.Close)
	c, err := New(&Network{Genesis: g, Ledger: []string{relay.URL}, Relays: []string{relay.URL}})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func readRequest(ws *websocket.Conn) string {
	var request api.RelayRequest
	switch {
	case ws.ReadJSON(&request) != nil:
		return ""
	case request.Unsubscribe != nil:
		return "end " + request.Unsubscribe[0]
	case request.Bookmark != "":
		return request.Subscribe[0] + " after " + request.Bookmark
	case request.After != nil:
		return fmt.Sprint(request.Subscribe[0], " after ", *request.After)
	}
	return request.Subscribe[0]
}

func describeUpdate(u *LiveUpdate, err error) string {
	if refused, ok := errors.AsType[*RelayError](err); ok {
		return "error: " + refused.Code
	} else if errors.Is(err, ErrRestored) {
		return "error: restored"
	} else if err != nil {
		return err.Error()
	}
	text := u.Type
	if u.Cursor != (Cursor{}) {
		text += fmt.Sprint(" ", u.Cursor.Height)
	}
	for _, trade := range u.Trades {
		text += " " + trade.Id
	}
	if u.Account != nil {
		var lots, owns uint64
		for _, order := range u.Account.Orders {
			lots += order.Lots
		}
		for _, balance := range u.Account.Balances {
			owns += balance.Available + balance.Held
		}
		text += fmt.Sprintf(" %d events, lots %d, owns %d", len(u.Events), lots, owns)
	}
	if u.Book != nil {
		for _, level := range slices.Concat(u.Book.Bids, u.Book.Asks) {
			text += fmt.Sprintf(" %dx%d", level.Price, level.Lots)
		}
	}
	return text
}

func TestALiveFeedPassesTheCasesOfEveryClient(t *testing.T) {
	text, err := os.ReadFile("../internal/lab/cases/live.json")
	require.NoError(t, err)
	var cases []struct {
		Name           string
		Channels, Told []string
		Connections    [][]relayStep
	}
	require.NoError(t, json.Unmarshal(text, &cases))
	for _, c := range cases {
		t.Run(c.Name, func(t *testing.T) {
			var told []string
			for update, err := range scriptedRelays(t, c.Connections...).Live(c.Channels...).Updates(t.Context()) {
				told = append(told, describeUpdate(update, err))
				if len(told) == len(c.Told) {
					break
				}
			}
			require.Equal(t, c.Told, told)
		})
	}
}

func TestAChannelThatIsTakenAgainGetsNothingOfItsLastSubscription(t *testing.T) {
	trade := func(height int, id string) relayStep {
		return relayStep{"type": "update", "channel": "trades/0", "height": height, "trades": []relayStep{{"id": id}}}
	}
	c := scriptedRelays(t, []relayStep{
		{"asked": "trades/0"}, trade(8, "b"), {"asked": "end trades/0"}, {"asked": "trades/0 after 2"},
		trade(9, "c"), {"type": "unsubscribed", "channel": "trades/0"}, trade(3, "a"),
	})
	live, told := c.Live("trades/0"), []string{}
	for update, err := range live.Updates(t.Context()) {
		told = append(told, describeUpdate(update, err))
		if len(told) == 2 {
			break
		}
		live.Unsubscribe("trades/0")
		live.Resume(c.CursorAt(2), "trades/0")
	}
	require.Equal(t, []string{"update 8 b", "update 3 a"}, told)
}
