package light

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"
	"net/http"
	"path"
	"slices"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// Addresses do not tell nodes apart: one liar can be listed under two. So a node signs its answer to a call that carries a challenge.

const answerDomain = "quayside/answer/1"

// transcript is what the signature of an answer covers.
type transcript struct {
	chain           frame.ChainID
	call            string
	request, answer hash.Hash
}

func newTranscript(chain frame.ChainID, r *http.Request) *transcript {
	return &transcript{
		chain: chain, call: r.Header.Get("Content-Type") + " " + path.Base(r.URL.Path) + " " + r.Header.Get(call.ChallengeHeader),
		request: sha256.New(), answer: sha256.New(),
	}
}

func (t *transcript) message() []byte {
	return slices.Concat([]byte(answerDomain), t.chain[:], t.request.Sum(nil), t.answer.Sum(nil), []byte(t.call))
}

func tee(body io.ReadCloser, to io.Writer) io.ReadCloser {
	return struct {
		io.Reader
		io.Closer
	}{io.TeeReader(body, to), body}
}

// SignAnswers wraps a ledger node's service.
func SignAnswers(service http.Handler, key ed25519.PrivateKey, chain frame.ChainID) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && r.Header.Get(call.ChallengeHeader) != "" {
			t := newTranscript(chain, r)
			r = r.WithContext(r.Context())
			w, r.Body = signingWriter{w, t, key}, tee(r.Body, t.request)
		}
		service.ServeHTTP(w, r)
	})
}

type signingWriter struct {
	http.ResponseWriter
	*transcript
	key ed25519.PrivateKey
}

// Write relies on Connect, which writes a whole answer at once, with its headers.
func (w signingWriter) Write(answer []byte) (int, error) {
	w.answer.Write(answer)
	w.Header().Set(call.AnswerHeader, hex.EncodeToString(slices.Concat(w.key.Public().(ed25519.PublicKey), ed25519.Sign(w.key, w.message()))))
	return w.ResponseWriter.Write(answer)
}

func (w signingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// voucher is the signature of the last answer under a context.
type voucher struct {
	*transcript
	header string
}

type voucherKey struct{}

// withVoucher has the calls under a context, which must come one at a time, ask for signed answers.
func withVoucher(ctx context.Context) (context.Context, *voucher) {
	v := new(voucher)
	return context.WithValue(ctx, voucherKey{}, v), v
}

// signer returns the key that signed the answer, once that has been read. A node of an earlier release signs none.
func (v *voucher) signer() (key genesis.Address, signed bool) {
	told, err := hex.DecodeString(v.header)
	if err != nil || len(told) != len(key)+ed25519.SignatureSize {
		return key, false
	}
	key = genesis.Address(told)
	return key, ed25519.Verify(key[:], v.message(), told[len(key):])
}

// challenging is a client that fills in the voucher of each call that has one.
type challenging struct {
	connect.HTTPClient
	chain frame.ChainID
}

func (c challenging) Do(r *http.Request) (*http.Response, error) {
	v, wanted := r.Context().Value(voucherKey{}).(*voucher)
	if !wanted {
		return c.HTTPClient.Do(r)
	}
	r = r.Clone(r.Context())
	r.Header.Set(call.ChallengeHeader, rand.Text())
	*v = voucher{transcript: newTranscript(c.chain, r)}
	if r.ContentLength != 0 {
		request, err := io.ReadAll(r.Body)
		if _ = r.Body.Close(); err != nil {
			return nil, err
		}
		v.request.Write(request)
		r.Body = io.NopCloser(bytes.NewReader(request))
	}
	response, err := c.HTTPClient.Do(r)
	if err == nil {
		v.header, response.Body = response.Header.Get(call.AnswerHeader), tee(response.Body, v.answer)
	}
	return response, err
}
