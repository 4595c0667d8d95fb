package main

// A stand-in for an S3 store, which can be made to fail. Its one bucket is the cluster's folder.

import (
	"bytes"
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
	if err != nil || os.MkdirAll(filepath.Dir(path), 0o700) != nil || os.WriteFile(path, content, 0o600) != nil {
		refuse(w, http.StatusInternalServerError, "InternalError")
	}
}

func (s *store) get(w http.ResponseWriter, request *http.Request, path string) {
	s.files.RLock()
	content, err := os.ReadFile(path)
	s.files.RUnlock()
	if err != nil {
		refuse(w, http.StatusNotFound, "NoSuchKey")
		return
	}
	if s.meets(lying) {
		for i := 0; i < len(content); i += 499 {
			content[i] ^= 1
		}
	}
	http.ServeContent(w, request, "", time.Now(), bytes.NewReader(content))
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
