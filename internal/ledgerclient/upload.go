package ledgerclient

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

const (
	// A chunk cannot be cut again, so one that a proxy finds too large goes in pieces. They halve until they pass.
	firstPieceBytes, leastPieceBytes = 1<<20 - 1<<10, 8 << 10
	// piecesLast is how long a node is sent pieces before it is tried with a whole chunk again.
	piecesLast = time.Minute
)

// pieceLimit is the most of a chunk that one request to a node may carry.
type pieceLimit struct {
	bytes int
	until time.Time
}

// Upload sends one node a chunk's bytes.
func (c *Client) Upload(ctx context.Context, node int, label ledger.Label, data *ledger.Data) (answer Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, ChunkTimeout)
	defer cancel()
	n, most := c.listed[node], data.Bytes
	if limit := n.pieces.Load(); limit != nil && time.Now().Before(limit.until) {
		most = min(most, limit.bytes)
	}
	for {
		if most == data.Bytes {
			body := append(net.Buffers{label.Append(nil)}, data.Pieces()...)
			err = c.postFor(ctx, n, "/v1/chunks", &body, ledger.LabelSize+data.Bytes, &answer)
		} else {
			answer, err = c.uploadPieces(ctx, n, label, slices.Concat(data.Pieces()...), most)
		}
		if !call.TooLarge(err) || most <= leastPieceBytes {
			return answer, err
		}
		most = max(min((most+1)/2, firstPieceBytes), leastPieceBytes)
		n.pieces.Store(&pieceLimit{most, time.Now().Add(piecesLast)})
	}
}

// uploadPieces names its pieces at random, so that nobody else can add to them.
func (c *Client) uploadPieces(ctx context.Context, n *node, label ledger.Label, frames []byte, most int) (answer Answer, _ error) {
	name := rand.Text()
	for offset := 0; offset < len(frames); offset += most {
		body := append(label.Append(nil), frames[offset:min(offset+most, len(frames))]...)
		path := fmt.Sprintf("/v1/chunks?upload=%s&offset=%d", name, offset)
		err := c.postFor(ctx, n, path, bytes.NewReader(body), len(body), &answer)
		// Or a limit on requests would never let all of a chunk's pieces through.
		for wait := c.Backoff(); offset > 0 && mayBeLimit(err) && wait.Wait(ctx); {
			err = c.postFor(ctx, n, path, bytes.NewReader(body), len(body), &answer)
		}
		if err != nil || answer.Code != Wanted {
			return answer, err
		}
	}
	return answer, errors.New(n.url + ": it wants more of a chunk than there is")
}
