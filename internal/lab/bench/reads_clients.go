package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// busyAccounts get half of the reads. They are those that trade most.
const busyAccounts = 1000

type accountAnswer struct {
	account, height, owned uint64
	wait                   time.Duration
	stale                  bool
}

type accountReader func(account uint64) (*api.GetAccountResponse, error)

// readAccounts keeps to a schedule that does not slow down when the verifier does.
func (c ReadsConfig) readAccounts(ctx context.Context, nodes client.Network, busiest []uint64) ([]accountAnswer, error) {
	group, ctx := errgroup.WithContext(ctx)
	readers, err := c.connect(ctx, nodes)
	if err != nil {
		return nil, errors.Join(err, group.Wait())
	}
	answers, began := make([][]accountAnswer, len(readers)), time.Now()
	for i, read := range readers {
		random := rand.New(rand.NewPCG(c.Seed, uint64(i)))
		group.Go(func() error {
			for turn := i; ; turn += len(readers) {
				due := time.Since(began)
				if c.Reads > 0 {
					due = time.Duration(min(float64(turn)/c.Reads, c.Duration.Seconds()) * float64(time.Second))
				}
				if due >= c.Duration && turn > 0 || due > time.Since(began) && !clock.Sleep(ctx, due-time.Since(began)) {
					return ctx.Err()
				}
				account := busiest[random.IntN(len(busiest))]
				if random.IntN(2) == 0 {
					account = random.Uint64N(uint64(c.Accounts))
				}
				got, err := read(account)
				if err != nil {
					return fmt.Errorf("reading account %d: %w", account, err)
				}
				answer := accountAnswer{account: account, height: got.Position.GetHeight(), wait: time.Since(began) - due, stale: got.Freshness.GetStale()}
				for _, balance := range got.Balances {
					answer.owned += weigh(balance.Asset, balance.Available+balance.Held)
				}
				answers[i] = append(answers[i], answer)
			}
		})
	}
	err = group.Wait()
	return slices.Concat(answers...), err
}

// connect returns readers that last until ctx ends, each for one goroutine.
func (c ReadsConfig) connect(ctx context.Context, nodes client.Network) (readers []accountReader, _ error) {
	address := nodes.Verifiers[0]
	for range c.Connections {
		if c.Protocol == "client" {
			own, err := client.New(&nodes)
			if err != nil {
				return nil, err
			}
			context.AfterFunc(ctx, own.Close)
			for range c.Calls {
				readers = append(readers, func(account uint64) (*api.GetAccountResponse, error) { return own.Account(ctx, account) })
			}
			continue
		}
		if c.Protocol == "http2" {
			own := call.NewClient()
			context.AfterFunc(ctx, own.CloseIdleConnections)
			verifier := apiconnect.NewVerifierServiceClient(own, call.URL(address))
			for range c.Calls {
				readers = append(readers, func(account uint64) (*api.GetAccountResponse, error) {
					return verifier.GetAccount(ctx, &api.GetAccountRequest{Account: account})
				})
			}
			continue
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		readers = append(readers, plainReader(conn, c.Protocol == "json"))
	}
	return readers, nil
}

// plainReader writes its own requests, since the library's client costs more than the server under test.
func plainReader(conn net.Conn, asJSON bool) accountReader {
	in, kind, encode, decode := bufio.NewReader(conn), "proto", proto.Marshal, decodeBinary
	if asJSON {
		kind, encode, decode = "json", protojson.Marshal, decodeJSON
	}
	var body bytes.Buffer
	return func(account uint64) (*api.GetAccountResponse, error) {
		request, _ := encode(&api.GetAccountRequest{Account: account}) // a number always encodes
		_, err := fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: verifier\r\nContent-Type: application/%s\r\nContent-Length: %d\r\n\r\n%s",
			apiconnect.VerifierServiceGetAccountProcedure, kind, len(request), request)
		if err != nil {
			return nil, err
		}
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		body.Reset()
		if _, err := body.ReadFrom(response.Body); err != nil || response.StatusCode != http.StatusOK {
			return nil, cmp.Or(err, fmt.Errorf("%s: %s", response.Status, &body))
		}
		return decode(body.Bytes())
	}
}

func decodeBinary(body []byte) (*api.GetAccountResponse, error) {
	out := new(api.GetAccountResponse)
	return out, proto.Unmarshal(body, out)
}

// decodeJSON takes only the fields that are checked, for the same reason.
func decodeJSON(body []byte) (*api.GetAccountResponse, error) {
	var told struct {
		Position struct {
			Height uint64 `json:"height,string"`
		} `json:"position"`
		Freshness struct {
			Stale bool `json:"stale"`
		} `json:"freshness"`
		Balances []struct {
			Asset     uint32 `json:"asset"`
			Available uint64 `json:"available,string"`
			Held      uint64 `json:"held,string"`
		} `json:"balances"`
	}
	err := json.Unmarshal(body, &told)
	out := &api.GetAccountResponse{Position: &api.Position{Height: told.Position.Height}, Freshness: &api.Freshness{Stale: told.Freshness.Stale}}
	for _, b := range told.Balances {
		out.Balances = append(out.Balances, &api.Balance{Asset: b.Asset, Available: b.Available, Held: b.Held})
	}
	return out, err
}
