package feedrelay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

const (
	// maxWatches is what a sequencer allows. An address gets ownWatches, which a follower can keep up with even if
	// they are the busiest accounts, and only fewWatches once half of all are taken.
	maxWatches, ownWatches, fewWatches = 8192, 256, 16
	// bookmarkEvery keeps a quiet account's bookmark among the million transactions that a sequencer remembers.
	bookmarkEvery = 500 * time.Millisecond

	bookmarkFormat = "%x-%x-%x"
)

var orderJSON, balanceJSON = transcoderOf(new(api.Order)), transcoderOf(new(api.Balance))

func formatBookmark(b *api.Bookmark) string {
	return fmt.Sprintf(bookmarkFormat, b.GetLogId(), b.GetStep(), b.GetAsOf())
}

func parseBookmark(text string) (*api.Bookmark, *refused) {
	if text == "" {
		return nil, nil
	}
	b := new(api.Bookmark)
	if _, err := fmt.Sscanf(text, bookmarkFormat, &b.LogId, &b.Step, &b.AsOf); err != nil || formatBookmark(b) != text {
		return nil, refusal(badRequest, "%.60q is no bookmark; give one just as a provisional account's channel did", text)
	}
	return b, nil
}

// accounts serves the provisional accounts that readers have asked for.
//
// It keeps a stream open to every follower, and asks the oldest for them. The others carry nothing, but a sequencer records
// events only while it has a reader. So when the source fails or is elected, the next can tell all that happened meanwhile.
type accounts struct {
	board
	writers  *writers
	sources  []*accountSource
	stall    string // why there is none
	at       *api.Bookmark
	watches  map[uint64]*watch // by id
	byReader map[watcher]*watch
	ofClient map[string]int
	lastID   uint64
	sweptAt  time.Time
}

type watcher struct {
	reader *reader
	topic  *topic
}

type watch struct {
	watcher
	id      uint64
	after   *api.Bookmark
	greeted bool // by the present source
}

type accountSource struct {
	asked clock.Signal
	// These have yet to be sent, and are under the accounts' lock.
	watches map[uint64]*api.AccountWatch
	drops   []uint64
}

func (s *accountSource) ask(w *watch) {
	s.watches[w.id] = &api.AccountWatch{Id: w.id, Account: uint64(w.topic.number), After: w.after}
	s.asked.Notify()
}

// subscribe answers at once, and the snapshot follows.
func (a *accounts) subscribe(r *reader, c channel, name string, after *api.Bookmark) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if all, own := len(a.watches), a.ofClient[r.client]; all >= maxWatches || own >= ownWatches || all >= maxWatches/2 && own >= fewWatches {
		return refusal(full, "this relay follows %d provisional accounts, and %d for your address; try another", all, own)
	}
	a.lastID++
	w := &watch{watcher: watcher{r, a.join(r, c, name)}, id: a.lastID, after: after}
	a.watches[w.id], a.byReader[w.watcher] = w, w
	a.ofClient[r.client]++
	r.send(newDraft("subscribed", name).flag("provisional", true).done())
	if len(a.sources) == 0 {
		r.send(stalled(w.topic, a.stall))
	} else {
		a.sources[0].ask(w)
	}
	return nil
}

func (a *accounts) unsubscribe(r *reader, t *topic) {
	a.mu.Lock()
	w := a.byReader[watcher{r, t}]
	delete(a.watches, w.id)
	delete(a.byReader, w.watcher)
	if a.ofClient[r.client]--; a.ofClient[r.client] == 0 {
		delete(a.ofClient, r.client)
	}
	if len(a.sources) > 0 {
		s := a.sources[0]
		if s.watches[w.id] == nil {
			s.drops = append(s.drops, w.id)
			s.asked.Notify()
		}
		delete(s.watches, w.id)
	}
	a.mu.Unlock()
	a.leave(r, t)
}

// nextRequest returns what a source has yet to be asked.
func (a *accounts) nextRequest(s *accountSource) *api.WatchAccountsRequest {
	a.mu.Lock()
	defer a.mu.Unlock()
	request := &api.WatchAccountsRequest{Drop: s.drops}
	for _, w := range s.watches {
		request.Watch = append(request.Watch, w)
	}
	slices.SortFunc(request.Watch, func(a, b *api.AccountWatch) int { return cmp.Compare(a.Id, b.Id) })
	s.drops = nil
	clear(s.watches)
	return request
}

// take is given each message of each source.
func (a *accounts) take(s *accountSource, m *api.WatchAccountsResponse) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !slices.Contains(a.sources, s) {
		if a.sources = append(a.sources, s); len(a.sources) == 1 {
			a.askAll()
		}
	}
	if a.sources[0] != s {
		return
	}
	now := time.Now()
	a.at = m.Bookmark
	var posts []post
	tell := func(t *topic, news *api.AccountNews) {
		to := slices.DeleteFunc(slices.Clone(t.list), func(r *reader) bool { w := a.byReader[watcher{r, t}]; return w == nil || !w.greeted })
		posts, t.toldAt = append(posts, post{to, encodeAccount("update", t, news, m, now)}), now
	}
	for _, news := range m.Changes {
		if t := a.topics[channel{kind: account, pace: instant, number: uint32(news.Account)}]; t != nil {
			tell(t, news)
		}
	}
	if now.Sub(a.sweptAt) >= bookmarkEvery/2 {
		a.sweptAt = now
		for _, t := range a.topics {
			if now.Sub(t.toldAt) >= bookmarkEvery {
				tell(t, new(api.AccountNews))
			}
		}
	}
	a.writers.deliver(express, posts, now)
	for _, news := range m.Snapshots {
		if w := a.watches[news.Id]; w != nil && !w.greeted {
			w.greeted = true
			for _, message := range encodeAccount("snapshot", w.topic, news, m, now) {
				w.reader.send(message)
			}
		}
	}
}

func (a *accounts) askAll() {
	for _, w := range a.watches {
		a.sources[0].ask(w)
	}
}

// forget is called when a source's stream ends.
func (a *accounts) forget(s *accountSource, why string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	at := slices.Index(a.sources, s)
	if at >= 0 {
		a.sources = slices.Delete(a.sources, at, at+1)
	}
	if a.stall = why; at != 0 {
		return
	}
	for _, w := range a.watches {
		if w.greeted {
			w.after, w.greeted = a.at, false
		}
	}
	var posts []post
	for _, t := range a.topics {
		posts = append(posts, t.post(stalled(t, why)))
	}
	a.writers.deliver(express, posts, time.Now())
	if len(a.sources) > 0 {
		a.askAll()
	}
}

// encodeAccount returns one moment's messages. Only the last has the bookmark, so a reader that loses any resumes from before all.
func encodeAccount(kind string, t *topic, news *api.AccountNews, m *api.WatchAccountsResponse, at time.Time) (messages [][]byte) {
	events, orders, balances := news.Events, news.Orders, news.Balances
	for more := true; more; {
		d := newDraft(kind, t.name).stamp(at).flag("provisional", true).text("reason", news.Reason)
		d = someOf(d, "events", lists[fills].transcoder, &events)
		d = someOf(d, "orders", orderJSON, &orders)
		d = someOf(d, "balances", balanceJSON, &balances)
		if more = len(events)+len(orders)+len(balances) > 0; !more {
			d = d.long("ticket", m.Ticket).text("bookmark", formatBookmark(m.Bookmark))
		}
		messages = append(messages, d.flag("more", more).done())
	}
	return messages
}

// someOf takes a message's worth from the start of a list.
func someOf[M proto.Message](d draft, field string, as transcoder, list *[]M) draft {
	some := (*list)[:min(len(*list), itemsPerMessage)]
	*list = (*list)[len(some):]
	return d.list(field, len(some), func(to []byte, i int) []byte { return as.appendMessage(to, some[i]) })
}

// followAccounts keeps a stream open to one sequencer, whenever that follows, until ctx ends.
func (h *hub) followAccounts(ctx context.Context, address string) {
	service := apiconnect.NewLevelServiceClient(h.sequencersPin.Hold(h.http), call.URL(address), call.Bounded(maxSourceBytes))
	for wait := (retry.Backoff{First: redialAfter / 4, Longest: time.Second}); ctx.Err() == nil; {
		s := &accountSource{watches: map[uint64]*api.AccountWatch{}}
		err := h.receiveAccounts(ctx, service, s, wait.Reset)
		if ctx.Err() == nil {
			h.accounts.forget(s, fmt.Sprintf("sequencer %s: %v", address, err))
		}
		wait.After(ctx, err)
	}
}

func (h *hub) receiveAccounts(ctx context.Context, service apiconnect.LevelServiceClient, s *accountSource, heard func()) error {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	patience := cmp.Or(h.cfg.patience, levelsSilence)
	silence := time.AfterFunc(max(patience, sourceSilence), func() { hangUp(errSilent) })
	defer silence.Stop()
	stream, err := service.WatchAccounts(ctx)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = stream.CloseRequest() }) // until then, receiving does not notice
	defer closeStream(stream)
	defer hangUp(nil) // first, since closing reads what is left
	asking.Go(func() {
		for ctx.Err() == nil {
			asked := s.asked.Next()
			if stream.Send(h.accounts.nextRequest(s)) != nil {
				return // receiving fails too, and says why
			}
			select {
			case <-asked:
			case <-ctx.Done():
			}
		}
	})
	for ; ; silence.Reset(patience) {
		m, err := stream.Receive()
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		} else if m.Ended != "" {
			return errors.New(m.Ended)
		}
		silence.Stop() // the relay's time is not the source's
		h.accounts.take(s, m)
		heard()
	}
}

// closeStream frees a call whose context has ended.
func closeStream[Request, Response any](stream *connect.BidiStreamForClientSimple[Request, Response]) {
	_, _ = stream.CloseRequest(), stream.CloseResponse() // it has failed already
}
