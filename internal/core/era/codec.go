package era

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/tidewell/quayside/internal/core/genesis"
)

// Integers are little-endian, and a list or a string of bytes starts with its length as a u32.
//
//	text     = u8 kind ‖ chain ‖ u64 number ‖ parent ‖ nonce ‖ u64 cut ‖ block ‖ state ‖ operator ‖
//	           list of validators ‖ bytes move
//	acts     = list of (text ‖ list of (validator ‖ u64 date ‖ signature))
//	handover = acts ‖ bytes header
var le = binary.LittleEndian

// head is the part of an act's text that has a fixed size.
type head struct {
	Kind          Kind
	Chain         [20]byte
	Number        uint64
	Parent, Nonce [32]byte
	Cut           Cut
	Operator      genesis.Address
}

// revokes is set in the kind of an act whose text ends with revocations and offices. Any other reads as it did before edition 3.
const revokes Kind = 1 << 7

func appendValue(dst []byte, value any) []byte {
	dst, err := binary.Append(dst, le, value)
	if err != nil {
		panic(fmt.Sprintf("era: encode %T: %v", value, err))
	}
	return dst
}

func appendList[T any](dst []byte, list []T) []byte {
	return appendValue(le.AppendUint32(dst, uint32(len(list))), list)
}

func (a *Act) appendText(dst []byte) []byte {
	h := head{a.Kind, a.Chain, a.Number, a.Parent, a.Nonce, a.Cut, a.Operator}
	var revoked []byte
	if a.EndsRights() {
		h.Kind, revoked = h.Kind|revokes, appendList(appendList(nil, a.Revoked), a.Vacated)
	}
	return append(appendList(appendList(appendValue(dst, h), a.Validators), a.Move), revoked...)
}

// Encode returns a run of acts with their votes.
func Encode(acts []Act) []byte {
	dst := le.AppendUint32(nil, uint32(len(acts)))
	for i := range acts {
		dst = appendList(acts[i].appendText(dst), acts[i].Votes)
	}
	return dst
}

// Decode undoes [Encode], and checks no vote.
func Decode(data []byte) ([]Act, error) {
	r := &reader{rest: data}
	acts := r.acts()
	return acts, r.done()
}

// Encode returns the handover as it travels and is stored.
func (h Handover) Encode() []byte { return appendList(Encode(h.Acts), h.Header) }

// DecodeHandover undoes [Handover.Encode], and checks no signature.
func DecodeHandover(data []byte) (Handover, error) {
	r := &reader{rest: data}
	h := r.handover()
	return h, r.done()
}

// Encode returns the list's handovers, one after another.
func (l List) Encode() []byte {
	var encoded [][]byte
	for _, h := range l.handovers {
		encoded = append(encoded, h.Encode())
	}
	return bytes.Join(encoded, nil)
}

// DecodeList undoes [List.Encode], and checks every handover from g on.
func DecodeList(g *genesis.Genesis, data []byte) (List, error) {
	l, r := NewList(g), &reader{rest: data}
	for len(r.rest) > 0 {
		h := r.handover()
		if r.bad {
			return List{}, r.done()
		}
		var err error
		if l, err = l.Extend(h); err != nil {
			return List{}, err
		}
	}
	return l, nil
}

// reader takes values from the front of untrusted bytes. After one is missing it gives zeros.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) value(into any) {
	n, err := binary.Decode(r.rest, le, into)
	if err != nil {
		r.rest, r.bad = nil, true
		return
	}
	r.rest = r.rest[n:]
}

// count reads a list's length, and gives 0 if that is over most.
func (r *reader) count(most int) int {
	var n uint32
	if r.value(&n); uint64(n) > uint64(min(most, len(r.rest))) {
		r.rest, r.bad = nil, true
		return 0
	}
	return int(n)
}

func readList[T any](r *reader, most int) (list []T) {
	if n := r.count(most); n > 0 {
		list = make([]T, n)
		r.value(list)
	}
	return list
}

func (r *reader) acts() (acts []Act) {
	for range r.count(MaxActs) {
		var h head
		r.value(&h)
		a := Act{Kind: h.Kind, Chain: h.Chain, Number: h.Number, Parent: h.Parent, Nonce: h.Nonce, Cut: h.Cut, Operator: h.Operator}
		a.Validators = readList[genesis.Address](r, genesis.MaxValidators)
		a.Move = readList[byte](r, MaxMove)
		if a.Kind&revokes != 0 {
			a.Kind, a.Revoked = a.Kind&^revokes, readList[Revocation](r, MaxRevoked)
			a.Vacated = readList[uint16](r, MaxRevoked)
			r.bad = r.bad || !a.EndsRights()
		}
		a.Votes = readList[Vote](r, 2*genesis.MaxValidators)
		acts = append(acts, a)
	}
	return acts
}

func (r *reader) handover() Handover {
	return Handover{Acts: r.acts(), Header: readList[byte](r, maxHeader)}
}

func (r *reader) done() error {
	if r.bad || len(r.rest) > 0 {
		return fmt.Errorf("%w: it is cut short, has bytes after its end, or has too long a list", ErrMalformed)
	}
	return nil
}
