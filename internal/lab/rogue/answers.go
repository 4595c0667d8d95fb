package rogue

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// Inflation is added to each number of a wrong answer.
	Inflation = 1 << 40
	// longestStall outlasts any reader's patience.
	longestStall = 2 * time.Minute
)

func stall(request *http.Request) {
	clock.Sleep(request.Context(), longestStall)
	panic(http.ErrAbortHandler)
}

// answers tells the lie of wrong answers. It leaves the probes and metrics alone.
func (r *rogue) answers(honest http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		switch at := request.URL.Path; {
		case request.Method == http.MethodGet && strings.HasPrefix(at, "/v1/") && r.tells(WrongAnswers):
			wrongDownload(w, request, honest)
		case at == apiconnect.LedgerServiceSubmitProcedure && r.tells(WrongAnswers):
			w.Header().Set("Content-Type", "application/proto") // an empty answer says that all were taken
		case path.Dir(at) == "/"+apiconnect.LedgerServiceName && r.tells(WrongAnswers):
			wrongCall(w, request, honest)
		default:
			honest.ServeHTTP(w, request)
		}
	})
}

// overhear returns the honest answer's body, and passes on its header.
func overhear(w http.ResponseWriter, request *http.Request, honest http.Handler) (body []byte, status int) {
	request.Header.Del("Accept-Encoding")
	answer := httptest.NewRecorder()
	honest.ServeHTTP(answer, request)
	maps.Copy(w.Header(), answer.Header())
	return answer.Body.Bytes(), answer.Code
}

// The ways to spoil a download.
const (
	flipped = iota
	cutShort
	trickled
	earlierBlock
	calledPruned
	unanswered
	spoilings
)

func wrongDownload(w http.ResponseWriter, request *http.Request, honest http.Handler) {
	way := rand.N(spoilings)
	height, err := strconv.Atoi(strings.TrimPrefix(request.URL.Path, "/v1/blocks/"))
	switch {
	case way == calledPruned:
		http.Error(w, "this node has pruned it", http.StatusGone)
		return
	case way == unanswered:
		stall(request)
	case way == earlierBlock && err == nil:
		request.URL.Path = "/v1/blocks/" + strconv.Itoa(height-1)
	case way == earlierBlock:
		way = flipped
	}
	body, status := overhear(w, request, honest)
	if way == flipped && len(body) > 0 {
		body[rand.N(len(body))] ^= 1 << rand.N(8)
	} else if way != earlierBlock {
		body = body[:rand.N(len(body)+1)/2]
	}
	w.WriteHeader(status)
	_, _ = w.Write(body) // the reader may have left
	if way == trickled {
		_ = http.NewResponseController(w).Flush() // likewise
		stall(request)
	}
}

// wrongCall changes an answer's numbers in one second, and its bytes in the next. So all rogues give the same one.
func wrongCall(w http.ResponseWriter, request *http.Request, honest http.Handler) {
	body, status := overhear(w, request, honest)
	kind, err := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName("quayside.v1.Ledger" + path.Base(request.URL.Path) + "Response"))
	if err == nil && status == http.StatusOK {
		if answer := kind.New(); proto.Unmarshal(body, answer.Interface()) == nil {
			falsify(answer, time.Now().Unix()%2 == 0)
			body, _ = proto.Marshal(answer.Interface()) // it was decoded, so it encodes
		}
	}
	w.Header().Del("Content-Length")
	w.WriteHeader(status)
	_, _ = w.Write(body) // the caller may have left
}

func falsify(m protoreflect.Message, numbers bool) {
	change := func(value protoreflect.Value) protoreflect.Value {
		if number, is := value.Interface().(uint64); is && numbers {
			return protoreflect.ValueOfUint64(number + Inflation)
		}
		if text, is := value.Interface().([]byte); is && !numbers && len(text) > 0 {
			text = bytes.Clone(text)
			text[len(text)-1] ^= 1
			return protoreflect.ValueOfBytes(text)
		}
		return value
	}
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.IsList() {
			for i := range value.List().Len() {
				value.List().Set(i, change(value.List().Get(i)))
			}
		} else if field.Name() != "chain_id" {
			m.Set(field, change(value))
		}
		return true
	})
}
