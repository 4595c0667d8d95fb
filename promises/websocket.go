package main

// As much of RFC 6455 as a reader of a relay needs.

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
)

const (
	lastFrame, masked                = 0x80, 0x80
	textFrame, closeFrame, pingFrame = 1, 8, 9
	pongFrame                        = 10
	length16, length64               = 126, 127
)

type socket struct {
	io.ReadWriteCloser
	in *bufio.Reader
}

// dial returns a socket that closes with the context.
func (c *Client) dial(ctx context.Context, node *Node) (*socket, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+"/ws", nil)
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "Sec-Websocket-Version": {"13"}, "Sec-Websocket-Key": {"cXVheXNpZGUgY2hlY2tlcg=="}}
	response, err := c.Do(request)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { response.Body.Close() })
	stream, upgraded := response.Body.(io.ReadWriteCloser)
	if !upgraded {
		return nil, errors.New(response.Status)
	}
	return &socket{stream, bufio.NewReader(stream)}, nil
}

// write masks with zeros. If it fails, so does the next read.
func (s *socket) write(kind byte, payload []byte) {
	head := []byte{lastFrame | kind, masked | byte(min(len(payload), length16))}
	if len(payload) >= length16 {
		head = binary.BigEndian.AppendUint16(head, uint16(len(payload)))
	}
	_, _ = s.Write(slices.Concat(head, make([]byte, 4), payload))
}

func (s *socket) read(message any) error {
	for text := []byte{}; ; {
		flags, payload, err := s.frame()
		if err != nil {
			return err
		}
		switch flags &^ lastFrame {
		case closeFrame:
			return fmt.Errorf("closed with %q", payload)
		case pingFrame:
			s.write(pongFrame, payload)
		default:
			text = append(text, payload...)
			if flags&lastFrame != 0 {
				return json.Unmarshal(text, message)
			}
		}
	}
}

func (s *socket) frame() (flags byte, payload []byte, err error) {
	var head [2]byte
	if _, err := io.ReadFull(s.in, head[:]); err != nil {
		return 0, nil, err
	}
	size := [8]byte{7: head[1]}
	if _, err := io.ReadFull(s.in, size[8-map[byte]int{length16: 2, length64: 8}[head[1]]:]); err != nil {
		return 0, nil, err
	}
	payload = make([]byte, min(binary.BigEndian.Uint64(size[:]), maxAnswerBytes))
	_, err = io.ReadFull(s.in, payload)
	return head[0], payload, err
}
