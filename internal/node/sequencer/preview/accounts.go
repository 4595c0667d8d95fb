package preview

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/orderevents"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// MaxWatches bounds those of one reader.
	MaxWatches = 8192
	// A message has this many changes at most, and a snapshot this many events that its reader missed.
	maxChanges, maxMissed = 100_000, 10_000
	// A message takes no further snapshot once it has this many, or this many orders. The preview waits while they are copied.
	snapshotsAtOnce, ordersAtOnce = 16, 4096
	// snapshotRest times as long as snapshots took passes before the next, so that they leave the feeds' time to changes.
	snapshotRest = 4
	// bookmarkPatience is how long a watch waits for this node to reach a place that another has told of.
	bookmarkPatience = 3 * time.Second
)

var (
	errRebuilt = errors.New("this node has run the unposted transactions again")
	errBehind  = errors.New("the feed of accounts fell too far behind")
)

// Accounts tells one reader the provisional orders and balances of the accounts that it names.
//
// Order events come from the feed's records. Balances are read from the state, which is ahead of any reader. So to make
// a message it locks the preview, takes in every record up to the state, and reads the accounts that those touched. It then
// holds the message until the feed shows those records. Records that touch none of its accounts need no lock.
type Accounts struct {
	// Asked fires when a snapshot may be due.
	Asked clock.Signal

	p      *Preview
	cursor *Cursor
	fail   func(error)

	mu       sync.Mutex
	watches  map[uint64]*watch
	waiting  []*watch // for a snapshot
	restEnds time.Time
	accounts map[uint64]*watched

	logID, step, asOf, ticket uint64 // of the records taken in
	touched                   []*watched
	records                   []*Record // that touched those
	held                      *moment
}

type watch struct {
	*api.AccountWatch
	since   time.Time
	greeted bool
}

// watched is an account that has a watch which has had its snapshot.
type watched struct {
	number   uint64
	watches  int
	balances []exchange.Balance // as last told
	news     *api.AccountNews   // nil unless it is among the touched
}

// moment is a message that lacks only what its snapshots' readers have missed.
type moment struct {
	api.WatchAccountsResponse
	after []*api.Bookmark // for each snapshot
	took  time.Duration
}

// OpenAccounts starts a reader, which must call leave. Once it has been given to fail why it cannot go on, it tells nothing more.
func (p *Preview) OpenAccounts(fail func(error)) (a *Accounts, leave func()) {
	cursor, leave := p.Feed.Open()
	return &Accounts{p: p, cursor: cursor, fail: fail, watches: map[uint64]*watch{}, accounts: map[uint64]*watched{}}, leave
}

// Ask ends and begins watches.
func (a *Accounts) Ask(request *api.WatchAccountsRequest) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, id := range request.Drop {
		if w := a.watches[id]; w != nil && w.greeted {
			if a.accounts[w.Account].watches--; a.accounts[w.Account].watches == 0 {
				delete(a.accounts, w.Account)
			}
		}
		delete(a.watches, id)
	}
	if len(request.Drop) > 0 {
		a.waiting = slices.DeleteFunc(a.waiting, func(w *watch) bool { return a.watches[w.Id] == nil })
	}
	for _, asked := range request.Watch {
		if a.watches[asked.Id] != nil || len(a.watches) == MaxWatches || asked.Account >= exchange.MaxAccountNumber {
			return fmt.Errorf("watch %d: a feed has at most %d, each with an id of its own and an account below %d", asked.Id, MaxWatches, exchange.MaxAccountNumber)
		}
		a.watches[asked.Id] = &watch{AccountWatch: asked, since: time.Now()}
		a.waiting = append(a.waiting, a.watches[asked.Id])
	}
	a.Asked.Notify()
	return nil
}

// Whole reports whether it has told all that it has taken in, and is being kept up.
func (a *Accounts) Whole() bool {
	return a.cursor.build != 0 && a.held == nil && len(a.touched) == 0 && !a.p.Feed.needsReset()
}

// Pulse returns a message that tells of no change. It is true only while the reader is whole.
func (a *Accounts) Pulse() *api.WatchAccountsResponse {
	return &api.WatchAccountsResponse{Bookmark: a.bookmark(), Ticket: a.ticket}
}

func (a *Accounts) bookmark() *api.Bookmark {
	return &api.Bookmark{LogId: a.logID, Step: a.step, AsOf: a.asOf}
}

// Next returns the next message, or nil if there is none until the preview moves or Asked fires.
func (a *Accounts) Next() *api.WatchAccountsResponse {
	a.mu.Lock()
	defer a.mu.Unlock()
	opening := a.cursor.build == 0
	if opening {
		reset, _ := a.p.Feed.Read(a.cursor)
		if reset == nil {
			return nil
		}
		a.logID, a.ticket = reset.LogID, reset.Ticket-1
	}
	m, err := a.next()
	if err != nil {
		a.fail(err)
	} else if m == nil && opening && a.Whole() {
		return a.Pulse()
	}
	return m
}

func (a *Accounts) next() (_ *api.WatchAccountsResponse, err error) {
	if a.held == nil {
		if err := a.takeFeed(); err != nil {
			return nil, err
		}
		if len(a.touched) == 0 && (len(a.waiting) == 0 || time.Now().Before(a.restEnds)) {
			return nil, nil
		}
		if a.held, err = a.capture(); a.held == nil {
			return nil, err
		}
	}
	if shown, err := a.p.Feed.shows(a.cursor); !shown {
		return nil, err
	}
	m, began := a.held, time.Now()
	for i, snapshot := range m.Snapshots {
		snapshot.Events, snapshot.Reason = a.missed(snapshot.Account, m.after[i])
	}
	if len(m.Snapshots) > 0 {
		rest := snapshotRest * (m.took + time.Since(began))
		a.restEnds = time.Now().Add(rest)
		time.AfterFunc(rest, a.Asked.Notify)
	}
	if a.held = nil; len(m.Changes)+len(m.Snapshots) == 0 {
		return nil, nil
	}
	return &m.WatchAccountsResponse, nil
}

func (a *Accounts) takeFeed() (err error) {
	var records []*Record
	if records, a.asOf, err = a.p.Feed.drain(a.cursor); err == nil {
		a.take(records...)
	}
	return err
}

func (a *Accounts) take(records ...*Record) {
	for _, record := range records {
		a.step, a.ticket = max(a.step, record.end), a.ticket+uint64(record.count)
		wanted := false
		for i := 0; i < len(record.touched) && len(a.accounts) > 0; i++ {
			if account := a.accounts[uint64(record.touched[i])]; account != nil {
				if wanted = true; account.news == nil {
					account.news = &api.AccountNews{Account: account.number}
					a.touched = append(a.touched, account)
				}
			}
		}
		if wanted {
			a.records = append(a.records, record)
		}
	}
}

// capture returns nil while the state is not to be believed.
func (a *Accounts) capture() (*moment, error) {
	m, touched := new(moment), map[uint64]*api.AccountNews{}
	if copied, err := a.copyState(m); !copied {
		return nil, err
	}
	for _, account := range a.touched {
		touched[account.number], account.news = account.news, nil
	}
	count := 0
	for _, record := range a.records {
		record.describe(func(account uint64) bool { return touched[account] != nil }, func(e *api.OrderEvent) {
			touched[e.Account].Events, count = append(touched[e.Account].Events, e), count+1
		})
		if count > maxChanges {
			return nil, errBehind
		}
	}
	for _, account := range a.touched {
		if news := touched[account.number]; len(news.Events)+len(news.Balances) > 0 {
			m.Changes = append(m.Changes, news)
		}
	}
	a.touched, a.records, m.Bookmark, m.Ticket = nil, nil, a.bookmark(), a.ticket
	return m, nil
}

// copyState takes in all that the preview has run, and gives the touched accounts their balances, and m its snapshots.
func (a *Accounts) copyState(m *moment) (copied bool, _ error) {
	p := a.p
	p.copier.Lock()
	defer p.copier.Unlock()
	defer p.still()()
	if _, ok := p.Feed.end(a.cursor); p.run == nil || p.run.stale || !ok {
		return false, nil
	}
	if err := a.takeFeed(); err != nil {
		return false, err
	}
	for _, h := range p.ahead {
		if h.record != nil {
			a.take(h.record)
			a.cursor.count++
		}
	}
	a.step = p.run.position
	view := exchange.NewView(p.run.Store)
	for _, account := range a.touched {
		now, _ := view.Account(account.number)
		account.news.Balances, account.balances = changed(account.balances, now.Balances), now.Balances
	}
	if began := time.Now(); !began.Before(a.restEnds) {
		a.greet(m, view)
		m.took = time.Since(began)
	}
	return true, nil
}

// greet adds snapshots for the first few watches whose bookmarks this node has reached.
func (a *Accounts) greet(m *moment, view exchange.View) {
	orders := 0
	a.waiting = slices.DeleteFunc(a.waiting, func(w *watch) bool {
		if len(m.Snapshots) == snapshotsAtOnce || orders >= ordersAtOnce || a.lacks(w.After) && time.Since(w.since) < bookmarkPatience {
			return false
		}
		now, _ := view.Account(w.Account)
		snapshot := &api.AccountNews{Id: w.Id, Account: w.Account, Balances: changed(nil, now.Balances)}
		for _, order := range view.Orders(w.Account, frame.AllMarkets) {
			snapshot.Orders = append(snapshot.Orders, orderevents.Order(order))
		}
		if a.accounts[w.Account] == nil {
			a.accounts[w.Account] = &watched{number: w.Account, balances: now.Balances}
		}
		a.accounts[w.Account].watches++
		w.greeted, orders = true, orders+len(snapshot.Orders)
		m.Snapshots, m.after = append(m.Snapshots, snapshot), append(m.after, w.After)
		return true
	})
	if len(m.Snapshots) == 0 && len(a.waiting) > 0 { // so that a false bookmark does not take the lock at every move
		a.restEnds = time.Now().Add(syncPoll / 2)
	}
}

// lacks reports whether a bookmark is ahead of this node.
func (a *Accounts) lacks(b *api.Bookmark) bool {
	return b.GetLogId() == a.logID && (b.Step > a.step || b.AsOf > a.asOf)
}

// missed returns an account's events since a bookmark, and its snapshot's reason.
func (a *Accounts) missed(account uint64, after *api.Bookmark) (events []*api.OrderEvent, reason string) {
	if after == nil {
		return nil, "subscribed"
	}
	records, whole := a.p.Feed.since(after, a.cursor)
	for i := 0; i < len(records) && len(events) <= maxMissed; i++ {
		if slices.Contains(records[i].touched, uint32(account)) {
			records[i].describe(func(of uint64) bool { return of == account }, func(e *api.OrderEvent) { events = append(events, e) })
		}
	}
	if !whole || a.lacks(after) || len(events) > maxMissed {
		return nil, "reset"
	}
	return events, "resumed"
}

// changed returns the balances that differ, of two lists that are in the order of their assets and have no zeros.
func changed(was, now []exchange.Balance) (told []*api.Balance) {
	for len(was)+len(now) > 0 {
		switch {
		case len(now) == 0 || len(was) > 0 && was[0].Asset < now[0].Asset:
			told, was = append(told, &api.Balance{Asset: uint32(was[0].Asset)}), was[1:]
		case len(was) > 0 && was[0] == now[0]:
			was, now = was[1:], now[1:]
		default:
			if len(was) > 0 && was[0].Asset == now[0].Asset {
				was = was[1:]
			}
			told, now = append(told, orderevents.Balance(now[0])), now[1:]
		}
	}
	return told
}

// describe gives tell the order events of the wanted accounts.
func (r *Record) describe(wanted func(account uint64) bool, tell func(*api.OrderEvent)) {
	for _, txs := range [][]Tx{r.Forced, r.Txs} {
		for i := range txs {
			if tx := &txs[i]; wanted(tx.Account) || slices.ContainsFunc(tx.Events, func(e exchange.Event) bool { return wanted(e.Account) }) {
				for _, e := range tx.Describe() {
					if wanted(e.Account) {
						tell(e)
					}
				}
			}
		}
	}
}

// lost returns why a reader cannot go on from c, if it cannot. It needs the lock.
func (f *Feed) lost(c *Cursor) error {
	if c.build != f.build {
		return errRebuilt
	} else if c.count < f.dropped {
		return errBehind
	}
	return nil
}

// drain returns every record after c, even one that is withheld, and the last block that they have been compared with.
func (f *Feed) drain(c *Cursor) (records []*Record, checked uint64, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.lost(c); err != nil {
		return nil, 0, err
	}
	for ; c.count < f.count; c.count++ {
		records = append(records, f.ring[c.count%keptRecords])
	}
	return records, f.checked, nil
}

// shows reports whether all records before c have committed, and are not withheld.
func (f *Feed) shows(c *Cursor) (bool, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	err := f.lost(c)
	return err == nil && c.count <= f.count && (!f.doubted || c.count <= f.shown), err
}

// since returns the records from a bookmark up to c. It has none if any is gone or was run for no reader, or if a block
// that the bookmark had not been compared with has made this node run the unposted transactions again.
func (f *Feed) since(b *api.Bookmark, c *Cursor) (records []*Record, whole bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.lost(c) != nil || b.LogId != f.logID || b.AsOf < f.height || b.Step < f.start {
		return nil, false
	}
	for at := c.count; at > max(f.built, f.dropped) && f.ring[(at-1)%keptRecords].end > b.Step; at-- {
		record := f.ring[(at-1)%keptRecords]
		if !record.recorded {
			return nil, false
		}
		records = append(records, record)
	}
	slices.Reverse(records)
	return records, true
}
