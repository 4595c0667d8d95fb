package serve_test

import (
	"context"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// askJSON calls a service that answers "unimplemented" to every request that gets through.
func askJSON(method, target, contentType, body string) string {
	mux, options := http.NewServeMux(), serve.HandlerOptions(1<<20)
	mux.Handle(apiconnect.NewVerifierServiceHandler(apiconnect.UnimplementedVerifierServiceHandler{}, options))
	mux.Handle(apiconnect.NewSequencerServiceHandler(apiconnect.UnimplementedSequencerServiceHandler{}, options))
	mux.Handle(apiconnect.NewLedgerServiceHandler(apiconnect.UnimplementedLedgerServiceHandler{}, options))
	request, answer := httptest.NewRequest(method, "/quayside.v1."+target, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", contentType)
	mux.ServeHTTP(answer, request)
	return answer.Body.String()
}

func TestEveryMethodRefusesAMisnamedField(t *testing.T) {
	const body = `{"account_id": 2}`
	for _, file := range []protoreflect.FileDescriptor{api.File_quayside_v1_verifier_proto, api.File_quayside_v1_sequencer_proto, api.File_quayside_v1_ledger_proto} {
		service := file.Services().Get(0)
		for i := range service.Methods().Len() {
			method := service.Methods().Get(i)
			target, contentType, sent := string(service.Name()+"/"+method.Name()), "application/json", body
			if method.IsStreamingClient() { // its handler does the decoding, with the same codec
				continue
			} else if method.IsStreamingServer() {
				contentType, sent = "application/connect+json", string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))))+body
			}
			answer := askJSON(http.MethodPost, target, contentType, sent)
			require.Contains(t, answer, "invalid_argument", target)
			require.Contains(t, answer, `unknown field \"account_id\"`, target)
		}
	}
}

func TestNoPartOfAJSONRequestIsPassedOver(t *testing.T) {
	const taken = "unimplemented"
	for request, want := range map[string]string{
		`GetAccount {"account": null}`:                                `\"account\" is null`,
		`GetTransaction {"keySequence": {"key": null}}`:               `\"key\" is null`,
		`ListOrders {"account": 1, "market": null, "at_least": null}`: taken,
		`GetAccount {"account": 0}`:                                   taken,
		`GetAccount {"account": "2", "atLeast": {"height": 1}}`:       taken,
		`GetAccount {"account": 1, "account": 2}`:                     `duplicate field \"account\"`,
		`GetAccount {"account": 1, "at_least": {"block": 9}}`:         `unknown field \"block\"`,
		`GetAccount?market=1 {"account": 1}`:                          `parameter \"market\"`,
		`GetBook {"symbol": "RTM-USD"}`:                               "fields are market, at_least, depth",
		`ListOrders {"account": 1}`:                                   taken,
		`GetTransaction {"id": "00"}`:                                 taken,
		`GetTransaction {"key_sequence": {"key": 0, "sequence": 0}}`:  taken,
	} {
		method, body, _ := strings.Cut(request, " ")
		require.Contains(t, askJSON(http.MethodPost, "VerifierService/"+method, "application/json", body), want, request)
	}
	get := "VerifierService/GetAccount?encoding=json&message=" + url.QueryEscape(`{"account": 1}`)
	for more, want := range map[string]string{"": taken, "&at_least=9": `parameter \"at_least\"`, "&message=%7B%7D": `parameter \"message\"`} {
		require.Contains(t, askJSON(http.MethodGet, get+more, "", ""), want, more)
	}
}

func TestAGeneratedJSONClientCanAskAboutNumber0(t *testing.T) {
	_, handler := apiconnect.NewVerifierServiceHandler(apiconnect.UnimplementedVerifierServiceHandler{}, serve.HandlerOptions(1<<20))
	server := httptest.NewServer(handler)
	defer server.Close()
	verifier := apiconnect.NewVerifierServiceClient(server.Client(), server.URL, connect.WithProtoJSON())
	_, account := verifier.GetAccount(t.Context(), &api.GetAccountRequest{})
	_, book := verifier.GetBook(t.Context(), &api.GetBookRequest{Depth: 5})
	_, withdrawal := verifier.GetWithdrawal(t.Context(), &api.GetWithdrawalRequest{})
	payments, err := verifier.WatchPayments(t.Context(), &api.WatchPaymentsRequest{})
	require.NoError(t, err)
	defer payments.Close()
	payments.Receive()
	for _, err := range []error{account, book, withdrawal, payments.Err()} {
		require.Equal(t, connect.CodeUnimplemented, connect.CodeOf(err), err)
	}
}

func TestARequestThatNamesNoAccountIsRefused(t *testing.T) { // CL82
	const taken = "unimplemented"
	for request, want := range map[string]string{
		`GetAccount {}`:                        `\"account\" is missing`,
		`GetStatement {"limit": 3}`:            `\"account\" is missing`,
		`FindReferences {"references": ["a"]}`: `\"account\" is missing`,
		`GetKey {}`:                            `\"index\" is missing`,
		`GetWithdrawal {}`:                     `\"number\" is missing`,
		`GetWithdrawal {"number": "0"}`:        taken,
		`FindReferences {}`:                    taken,
		`ListTrades {"market": 1}`:             taken,
	} {
		method, body, _ := strings.Cut(request, " ")
		require.Contains(t, askJSON(http.MethodPost, "VerifierService/"+method, "application/json", body), want, request)
	}
	require.Contains(t, askJSON(http.MethodPost, "VerifierService/WatchPayments", "application/connect+json", "\x00\x00\x00\x00\x02{}"), "is missing")
	const get = "VerifierService/GetAccount?encoding=json&message=%7B%7D"
	require.Contains(t, askJSON(http.MethodGet, get, "", ""), "is missing")
	require.Contains(t, askJSON(http.MethodGet, get+"&connect=v1", "", ""), taken)
}

func TestARequestThatNamesNoMarketAssetOrKeyIsRefused(t *testing.T) { // CL82
	const taken = "unimplemented"
	for request, want := range map[string]string{
		`VerifierService/GetBook {}`:                                                `\"market\" is missing`,
		`VerifierService/GetBook {"market": 0}`:                                     taken,
		`VerifierService/GetOrder {"account": 1, "id": 7}`:                          `\"market\" is missing`,
		`VerifierService/ListTrades {"account": 1}`:                                 `\"market\" is missing`,
		`VerifierService/ListTrades {"account": 1, "allMarkets": true}`:             taken,
		`VerifierService/ListTickers {}`:                                            taken,
		`VerifierService/ProveBalance {"account": 1}`:                               `\"asset\" is missing`,
		`VerifierService/QuoteWithdrawal {"amount": 1, "asset": null}`:              `\"asset\" is null`,
		`VerifierService/GetTransaction {"keySequence": {"sequence": 1}}`:           `\"key_sequence\" is missing`,
		`VerifierService/GetTransaction {"key_sequence": {"key": 1}}`:               `\"key_sequence\" is missing`,
		`VerifierService/GetTransaction {"keySequence": {"key": 0, "sequence": 0}}`: taken,
		`LedgerService/ListForced {}`:                                               `\"key\" is missing`,
	} {
		method, body, _ := strings.Cut(request, " ")
		require.Contains(t, askJSON(http.MethodPost, method, "application/json", body), want, request)
	}
}

type firstMarket struct {
	apiconnect.UnimplementedVerifierServiceHandler
}

func (firstMarket) GetChain(context.Context, *api.GetChainRequest) (*api.GetChainResponse, error) {
	return &api.GetChainResponse{Assets: []*api.Asset{{Decimals: 2}}, Markets: []*api.Market{{Base: 1}}}, nil
}

func (firstMarket) GetAccount(context.Context, *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	return &api.GetAccountResponse{Balances: []*api.Balance{{Held: 5}, {Asset: 1}}, Position: &api.Position{}}, nil
}

func TestAJSONAnswerGivesMarket0AndAsset0ToPassBackAndNoOtherZero(t *testing.T) { // CL82
	_, handler := apiconnect.NewVerifierServiceHandler(firstMarket{}, serve.HandlerOptions(1<<20))
	for call, want := range map[string]string{
		`GetChain {}`:               `{"assets": [{"id": 0, "decimals": 2}], "markets": [{"id": 0, "base": 1, "quote": 0}]}`,
		`GetAccount {"account": 0}`: `{"position": {}, "balances": [{"asset": 0, "held": "5"}, {"asset": 1}]}`,
	} {
		method, body, _ := strings.Cut(call, " ")
		request, answer := httptest.NewRequest(http.MethodPost, "/quayside.v1.VerifierService/"+method, strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/json")
		handler.ServeHTTP(answer, request)
		require.JSONEq(t, want, answer.Body.String())
	}
}

func TestAnUnknownBinaryFieldIsRefused(t *testing.T) { // PA60
	const field1000, field10000 = "\xc0\x3e\x01", "\x80\xf1\x04\x01"
	for body, want := range map[string]string{
		field1000:              "field 1000 of GetAccountRequest",
		"\x12\x03" + field1000: "field 1000 of Position",
		"\x0a\x011":            "field 1 of GetAccountRequest", // the account, as text
		field10000:             "unimplemented",
		"\x08\x07":             "unimplemented",
	} {
		require.Contains(t, askJSON(http.MethodPost, "VerifierService/GetAccount", "application/proto", body), want, "%q", body)
	}
}
