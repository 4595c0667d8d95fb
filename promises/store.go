package main

// A stand-in for an S3 store, which can be made to fail. Its one bucket is the cluster's folder.

import (
	"encoding/xml"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type storeFault int32

const (
	sound storeFault = iota
	down
	hanging
	lying     // it changes what it gives
	forgetful // it confirms writes, and drops them
)

func (f storeFault) String() string {
	return [...]string{"sound", "down", "hanging", "lying", "forgetful"}[f]
}

type store struct {
	root, url string
	fault     atomic.Int32
	struck    atomic.Int64 // requests that the present fault has met
	files     sync.RWMutex
}

func (r *Run) startStore() *store {
	listener, err := net.Listen("tcp", r.addresses(1))
	must(err)
	s := &store{root: r.Dir, url: fmt.Sprintf("http://%s/homes", listener.Addr())}
	go func() { _ = http.Serve(listener, s) }() // until the scenario's process ends
	return s
}

// settings keep a node's files where its own folder would have them, so that both kinds of archive are damaged alike.
func (s *store) settings(n *Node) string {
	return fmt.Sprintf("\n[archive]\nlocation = '%s/%s/archive'\nregion = 'here'\naccess_key = 'checker'\nsecret_key = 'checker'\n", s.url, n.Name)
}

func (s *store) set(fault storeFault) {
	s.struck.Store(0)
	s.fault.Store(int32(fault))
}

func (s *store) meets(fault storeFault) bool {
	met := storeFault(s.fault.Load()) == fault
	if met {
		s.struck.Add(1)
	}
	return met
}

func (s *store) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	for s.meets(hanging) {
		if !rest(request.Context(), 100*time.Millisecond) {
			return
		}
	}
	path := filepath.Join(s.root, strings.TrimPrefix(request.URL.Path, "/homes"))
	switch {
	case s.meets(down):
		refuse(w, http.StatusServiceUnavailable, "ServiceUnavailable")
	case request.Method == http.MethodPut:
		s.put(w, request, path)
	case request.Method == http.MethodDelete:
		_ = os.Remove(path) // S3 does not say whether there was such a key
		w.WriteHeader(http.StatusNoContent)
	case request.URL.Query().Has("list-type"):
		s.list(w, request.URL.Query().Get("prefix"))
	default:
		s.get(w, request, path)
	}
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%[1]s</Code><Message>%[1]s</Message></Error>", code)
}

func (s *store) put(w http.ResponseWriter, request *http.Request, path string) {
	content, err := io.ReadAll(request.Body)
	if s.meets(forgetful) {
		return
	}
	s.files.Lock()
	defer s.files.Unlock()
	if err == nil {
		_ = os.Remove(path) // so that any who are reading the old file keep it
	}
	if err != nil || os.MkdirAll(filepath.Dir(path), 0o700) != nil || os.WriteFile(path, content, 0o600) != nil {
		refuse(w, http.StatusInternalServerError, "InternalError")
	}
}

// get reads only the range that is asked for. Nodes ask for a page at a time, of files of megabytes.
func (s *store) get(w http.ResponseWriter, request *http.Request, path string) {
	s.files.RLock()
	file, err := os.Open(path)
	s.files.RUnlock()
	var size int64
	if err == nil {
		defer file.Close()
		size, err = file.Seek(0, io.SeekEnd)
	}
	if err != nil {
		refuse(w, http.StatusNotFound, "NoSuchKey")
		return
	}
	var content io.ReaderAt = file
	if s.meets(lying) {
		content = changed{file}
	}
	http.ServeContent(w, request, "", time.Now(), io.NewSectionReader(content, 0, size))
}

// changed flips a bit in every 499th byte of a file.
type changed struct{ io.ReaderAt }

func (c changed) ReadAt(part []byte, at int64) (int, error) {
	const apart = 499
	n, err := c.ReaderAt.ReadAt(part, at)
	for i := int((apart - at%apart) % apart); i < n; i += apart {
		part[i] ^= 1
	}
	return n, err
}

func (s *store) list(w http.ResponseWriter, prefix string) {
	var listing struct {
		XMLName  xml.Name `xml:"ListBucketResult"`
		Contents []storedFile
	}
	s.files.RLock()
	defer s.files.RUnlock()
	for _, file := range filesUnder(filepath.Join(s.root, prefix)) {
		listing.Contents = append(listing.Contents, storedFile{strings.TrimPrefix(file.Key, s.root+"/"), file.Size})
	}
	_ = xml.NewEncoder(w).Encode(listing) // the node may have been killed
}

type storedFile struct {
	Key  string
	Size int64
}

// filesUnder passes over any that go meanwhile.
func filesUnder(dir string) (files []storedFile) {
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			files = append(files, storedFile{path, info.Size()})
		}
		return nil
	})
	return files
}
