package validator

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/stage"
)

const (
	// maxUploads bounds the chunks of each standing that are arriving, at up to 8 MiB each, and those that wait for a piece.
	// It is what five sequencers could send.
	maxUploads    = 5 * data.MaxWanted
	maxUploadName = 64
)

// chunkService takes and serves chunks. It does so even with no quorum: a node that
// hears nobody may be one that waits for these very bytes.
type chunkService struct {
	*node
	offers  *budget.Turns
	uploads *budget.Seats
	begun   map[budget.Standing]*data.Begun
}

func newChunkService(n *node, offers *budget.Turns) *chunkService {
	s := &chunkService{node: n, offers: offers, uploads: budget.NewSeats(maxUploads, "uploads"), begun: map[budget.Standing]*data.Begun{}}
	for _, standing := range []budget.Standing{budget.Stranger, budget.Staker, budget.Peer} {
		s.begun[standing] = data.NewBegun(maxUploads)
	}
	return s
}

func answer(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // a sender that gets no answer asks again
}

func limitReading(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(ledgerclient.ChunkTimeout)) // both protocols have deadlines
}

// catchingUp refuses chunks while the node is behind. It needs its link, and would fill its room with what has been posted.
func (s *chunkService) catchingUp(w http.ResponseWriter, labels ...ledger.Label) bool {
	tip, height := s.tip(), s.store.Height()
	if tip <= height+1 || s.chunks.NeedsAny(labels) {
		return false
	}
	http.Error(w, fmt.Sprintf("this node is behind: it has block %d, and the ledger has %d", height, tip), http.StatusServiceUnavailable)
	return true
}

func (s *chunkService) serveOffer(w http.ResponseWriter, r *http.Request) {
	limitReading(w)
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, ledgerclient.MaxOffered*int64(ledger.LabelSize)))
	if err != nil || len(body)%ledger.LabelSize != 0 {
		http.Error(w, fmt.Sprintf("an offer is up to %d labels of %d bytes", ledgerclient.MaxOffered, ledger.LabelSize), http.StatusBadRequest)
		return
	}
	var labels []ledger.Label
	for label := range slices.Chunk(body, ledger.LabelSize) {
		labels = append(labels, ledger.ReadLabel([ledger.LabelSize]byte(label)))
	}
	if s.catchingUp(w, labels...) {
		return
	}
	done, err := s.offers.Take(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusTooManyRequests)
		return
	}
	answers := s.chunks.Offer(labels, time.Now())
	done()
	answer(w, answers)
}

// serveUpload checks the label before it reads, or makes room for, the bytes behind it.
func (s *chunkService) serveUpload(w http.ResponseWriter, r *http.Request) {
	leave, err := s.uploads.Take(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusTooManyRequests)
		return
	}
	defer leave()
	limitReading(w)
	var head [ledger.LabelSize]byte
	_, err = io.ReadFull(r.Body, head[:])
	label := ledger.ReadLabel(head)
	name, size := r.URL.Query().Get("upload"), int(r.ContentLength)-len(head)
	if err != nil || size < 0 || size > label.Bytes || size < label.Bytes && name == "" || len(name) > maxUploadName {
		http.Error(w, "send a chunk's label and then as many bytes as that says, or a piece of them, with a Content-Length", http.StatusBadRequest)
		return
	}
	_, standing := budget.Identity(r.Context())
	frames := s.begun[standing].Take(name, label)
	if cmp.Or(r.URL.Query().Get("offset"), "0") != strconv.Itoa(len(frames)) || len(frames)+size > label.Bytes {
		http.Error(w, "this piece does not follow what the node has of the chunk; begin again", http.StatusConflict)
		return
	}
	if s.catchingUp(w, label) {
		return
	}
	result := ledgerclient.Answer{Code: ledgerclient.Wanted}
	if len(frames) == 0 {
		result = s.chunks.Arriving(label, time.Now())
	}
	if result.Code == ledgerclient.Wanted {
		result, err = s.receive(label, frames, r.Body, size, func(start []byte) { s.begun[standing].Keep(name, label, start) })
	}
	if err != nil {
		s.chunks.Abandon(label, time.Now())
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	answer(w, result)
}

// receive adds size bytes of a chunk to those that came before. It stores the chunk once that is whole, and until then calls keep.
func (s *chunkService) receive(label ledger.Label, before []byte, body io.Reader, size int, keep func([]byte)) (ledgerclient.Answer, error) {
	timer := stage.Start("chunks").Wait("upload")
	defer timer.Stop()
	frames := slices.Grow(before, size)[:len(before)+size]
	if _, err := io.ReadFull(body, frames[len(before):]); err != nil {
		return ledgerclient.Answer{}, fmt.Errorf("the chunk did not arrive: %w", err)
	}
	timer.Busy()
	s.metrics.uploaded.Add(float64(size))
	if len(frames) < label.Bytes {
		keep(frames)
		return ledgerclient.Answer{Code: ledgerclient.Wanted}, nil
	}
	d, err := label.Open(frames)
	if err == nil {
		timer.Wait(stage.Disk)
		err = s.chunks.Put(label, d)
	}
	switch {
	case errors.Is(err, data.ErrDisk):
		return ledgerclient.Answer{}, s.readFailed(err)
	case err != nil:
		s.chunks.Abandon(label, time.Now())
		return data.Refusal(err), nil
	}
	return ledgerclient.Answer{Code: ledgerclient.Held}, nil
}

func (s *chunkService) serveChunk(w http.ResponseWriter, r *http.Request) {
	var hash merkle.Hash
	number, err := strconv.ParseUint(r.PathValue("number"), 10, 64)
	if err != nil || hash.UnmarshalText([]byte(r.PathValue("hash"))) != nil {
		http.Error(w, "give the chunk's number, and its hash in hex", http.StatusBadRequest)
		return
	}
	if d := s.chunks.InMemory(hash); d != nil && d.Number == number {
		beginDownload(w, d.Bytes)
		s.sendData(w, d)
		return
	}
	var absent bool
	s.seated(w, r, func() {
		err := s.chunks.Stream(number, hash, func(size int, frames io.Reader) error {
			s.send(w, size, frames)
			return nil
		})
		absent = errors.Is(err, os.ErrNotExist)
		if err != nil && !absent {
			http.Error(w, s.readFailed(err).Error(), http.StatusServiceUnavailable)
		}
	})
	if absent && !s.sendArchivedChunk(w, r, number, hash) {
		http.Error(w, "this node does not have the chunk", http.StatusNotFound)
	}
}

// sendData sends a chunk from memory, with no copy.
func (n *node) sendData(w io.Writer, d *ledger.Data) (whole bool) {
	for _, piece := range d.Pieces() {
		for part := range slices.Chunk(piece, 2*pieceBytes) {
			sent, err := w.Write(part)
			n.metrics.served.Add(float64(sent))
			if err != nil {
				return false
			}
		}
	}
	return true
}

// beginWithData sends all of a block but its chunks.
func (n *node) beginWithData(w http.ResponseWriter, record storedRecord) (whole bool) {
	head := ledgerclient.DataHead(record.size)
	size := len(head) + record.size
	for _, label := range record.labels {
		size += label.Bytes
	}
	beginDownload(w, size)
	_, err := w.Write(head)
	return err == nil && n.sendPart(w, record.size, record)
}

// sendWithData sends a block's record, and then each chunk that it names.
func (n *node) sendWithData(w http.ResponseWriter, height int64, record storedRecord) {
	explain := n.store.explainer(height)
	whole := n.beginWithData(w, record)
	for _, label := range record.labels {
		if !whole {
			return
		}
		if d := n.chunks.InMemory(label.Hash); d != nil {
			whole = n.sendData(w, d)
			continue
		}
		err := n.chunks.Stream(label.Number, label.Hash, func(size int, frames io.Reader) error {
			whole = n.sendPart(w, size, frames)
			return nil
		})
		if err = explain(err); err != nil {
			if !errors.Is(err, errPruned) {
				_ = n.readFailed(err) // the reader sees an answer that is cut short
			}
			return
		}
	}
}
