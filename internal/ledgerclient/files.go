package ledgerclient

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

const (
	maxGenesisBytes = 64 << 20
	// maxOnTrustBytes is the room that a stated length gets. More is made only as the bytes come.
	maxOnTrustBytes = 16 << 20
	// An opening account is a key and, for each asset, a number and an amount.
	openingBytesPerAccount, openingBytesPerAsset = 64, 16
	maxErrorBytes                                = 256
	// fileHedge is how long one node may take over a file before another is asked too.
	// Each download takes the whole file's memory, so a large one gets longer: about 10 MB a second.
	fileHedge, hedgePerAccount = 10 * time.Second, 4 * time.Microsecond
	fileTimeout                = 30 * time.Minute
)

// Opening returns the content of opening.bin, checked against the genesis's hash of it.
func (c *Client) Opening(ctx context.Context) ([]byte, error) {
	limit := maxAnswerBytes + int(c.genesis.Opening.Accounts)*(openingBytesPerAccount+openingBytesPerAsset*len(c.genesis.Assets))
	hedge := fileHedge + time.Duration(c.genesis.Opening.Accounts)*hedgePerAccount
	return first(ctx, c, every(hedge), func(ctx context.Context, n *node) ([]byte, error) {
		content, err := download(ctx, c.http, n.url+"/v1/opening", limit)
		if err == nil && sha256.Sum256(content) != c.genesis.Opening.Hash {
			return nil, errors.New("its opening file does not match the genesis")
		}
		return content, err
	})
}

// FetchGenesis returns the genesis that one node serves. That is the node's word:
// compare its id with one that you trust.
func FetchGenesis(ctx context.Context, address string) (*genesis.Genesis, error) {
	client := call.NewClient()
	defer client.CloseIdleConnections()
	text, err := download(ctx, client, call.URL(address)+"/v1/genesis", maxGenesisBytes)
	if err != nil {
		return nil, fmt.Errorf("fetch the genesis from %s: %w", address, err)
	}
	return genesis.Parse(text)
}

type statusError struct {
	status int
	text   []byte
}

func (e *statusError) Error() string { return fmt.Sprintf("HTTP %d %q", e.status, e.text) }

// open returns the response to a GET if its status is 200.
func open(ctx context.Context, client *http.Client, url string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	return do(client, request)
}

func do(client *http.Client, request *http.Request) (*http.Response, error) {
	response, err := client.Do(request)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // the status is the error
	return nil, &statusError{response.StatusCode, text}
}

func readAll(response *http.Response, limit int) ([]byte, error) {
	if response.ContentLength < 0 || response.ContentLength > int64(limit) {
		return nil, fmt.Errorf("the answer's stated length is %d, and must be from 0 to %d", response.ContentLength, limit)
	}
	var content []byte
	for size := int(response.ContentLength); len(content) < size; {
		grown := make([]byte, min(size, max(2*len(content), maxOnTrustBytes)))
		if _, err := io.ReadFull(response.Body, grown[copy(grown, content):]); err != nil {
			return nil, fmt.Errorf("an answer of %d bytes is cut short: %w", size, err)
		}
		content = grown
	}
	return content, nil
}

func download(ctx context.Context, client *http.Client, url string, limit int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, fileTimeout)
	defer cancel()
	response, err := open(ctx, client, url)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return readAll(response, limit)
}
