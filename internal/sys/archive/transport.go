package archive

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/tidewell/quayside/internal/sys/net/retry"
)

// prologBytes of an answer must reach its first XML element.
const prologBytes = 4 << 10

// storeOnly refuses answers that are not a store's, such as a proxy's own pages. The library would take
// any 404 for a missing file, any page for an empty listing, and a whole file for the range that it asked for.
type storeOnly struct{ http.RoundTripper }

func (s storeOnly) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := s.RoundTripper.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	switch span, advice := r.Header.Get("Range"), retry.Header(answer.Header); {
	case answer.StatusCode >= http.StatusTooManyRequests && advice > 0:
		err = busy{fmt.Errorf("the answer is %q", answer.Status), advice}
	case answer.StatusCode == http.StatusNotFound:
		err = expectRoot(answer, "Error")
	case answer.StatusCode != http.StatusOK:
	case r.URL.Query().Has("list-type"):
		err = expectRoot(answer, "ListBucketResult")
	case span != "" && answer.Header.Get("Content-Range") == "":
		err = errors.New("the answer is not the range that was asked for; the store, or a proxy before it, must honour Range")
	}
	if err != nil {
		return nil, errors.Join(err, answer.Body.Close())
	}
	return answer, nil
}

// expectRoot checks the name of an answer's first XML element, and leaves all of it to be read.
func expectRoot(answer *http.Response, name string) error {
	var seen bytes.Buffer
	body := answer.Body
	answer.Body = readCloser{io.MultiReader(&seen, body), body}
	for decoder := xml.NewDecoder(io.TeeReader(io.LimitReader(body, prologBytes), &seen)); ; {
		token, err := decoder.Token()
		if root, found := token.(xml.StartElement); found && root.Name.Local == name {
			return nil
		} else if found || err != nil {
			return fmt.Errorf("the answer %q is not an S3 store's, and may be a proxy's", answer.Status)
		}
	}
}

type readCloser struct {
	io.Reader
	io.Closer
}
