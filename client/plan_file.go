package client

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
)

const (
	planFormat        = "quayside plan 1"
	lastApprovalBlock = math.MaxUint32
	// stepOps of the dearest payments fit a transaction's gas, beside its use of an approval.
	stepOps = 63
)

// ErrBadPlan means that some bytes are not a plan as its proposer signed it.
var ErrBadPlan = errors.New("it is not a plan, or it has been damaged or changed")

// Plan is operations that one key has proposed, and may send once another has approved them. They run in order,
// in transactions called steps, and no step can run twice. Its proposer has signed it, so do not change its fields.
type Plan struct {
	PlanTerms
	Steps [][]Op

	hashes    [][32]byte // of each step, and then zeros
	signature []byte
}

// PlanTerms say where, by whom and by when a [Plan] may run.
type PlanTerms struct {
	Chain     ChainID `json:"chain"`
	SigningID ChainID `json:"signing_id"`
	Account   uint64  `json:"account"`
	Sender    uint64  `json:"sender"` // the index in the key table
	PublicKey Address `json:"public_key"`
	// Approver, if set, is the only key whose approval the sender will use.
	Approver  *uint64 `json:"approver,omitempty"`
	LastBlock uint64  `json:"last_block"`
	FirstStep uint64  `json:"first_step,string"`
}

type planFile struct {
	Format string `json:"format"`
	PlanTerms
	Steps     [][]byte `json:"steps"` // the body of each, for key 0 and number 0, without its use of an approval
	Signature []byte   `json:"signature"`
}

// divide packs operations into steps, as every client does. One whose gas depends on the state ends its step, so none can starve another.
func divide(ops []Op) (steps [][]Op) {
	first := 0
	for i := range ops {
		fixed := slices.Contains([]frame.OpKind{frame.Transfer, frame.Withdraw, frame.OpenAccount, frame.AddKey, frame.AddPayingKey}, ops[i].Kind)
		if end := i + 1; !fixed || end-first == stepOps || end == len(ops) {
			steps, first = append(steps, ops[first:end]), end
		}
	}
	return steps
}

// Step returns a step's transaction, under the approval of a key.
func (p *Plan) Step(n int, approver uint64) []Op {
	return append([]Op{{Kind: frame.UseApproval, Key: approver, Amount: p.FirstStep + uint64(n), PublicKey: p.hashes[n+1]}}, p.Steps[n]...)
}

// link hashes the steps, once it has checked that they can be sent.
func (p *Plan) link() error {
	if len(p.Steps) == 0 || p.FirstStep == 0 || p.FirstStep > math.MaxInt64 || p.LastBlock > lastApprovalBlock {
		return errors.New("it has no operation, or a number is out of range")
	}
	p.hashes = make([][32]byte, len(p.Steps)+1)
	for n, ops := range slices.Backward(p.Steps) {
		switch {
		case len(divide(ops)) != 1:
			return fmt.Errorf("step %d does not fit one transaction", n+1)
		case slices.ContainsFunc(ops, func(op Op) bool { return op.Kind == frame.UseApproval || isUncapped(op) }):
			return fmt.Errorf("step %d uses another approval, or names no highest fee for a reference", n+1)
		case p.Approver == nil && ops[len(ops)-1].Kind == frame.Guard: // any key can copy a posted approval
			return errors.New("a guard makes its approver an owner, so its plan must name that key")
		}
		p.hashes[n] = frame.StepHash(p.Step(n, 0))
	}
	return nil
}

// message is what the proposer signs. It starts as no transaction does.
func (p *Plan) message() []byte {
	message := slices.Concat([]byte(planFormat), p.Chain[:], p.SigningID[:], p.PublicKey[:], p.hashes[0][:])
	for _, number := range []uint64{p.Account, p.Sender, p.LastBlock} {
		message = binary.LittleEndian.AppendUint64(message, number)
	}
	if p.Approver != nil {
		message = binary.LittleEndian.AppendUint64(message, *p.Approver)
	}
	return message
}

// Code returns 32 hex digits that no other plan has, for an approver to name the one that it has read.
func (p *Plan) Code() string {
	sum := sha256.Sum256(p.message())
	return hex.EncodeToString(sum[:16])
}

// Bytes returns the plan's file, which holds no secret.
func (p *Plan) Bytes() []byte {
	file := planFile{Format: planFormat, PlanTerms: p.PlanTerms, Signature: p.signature}
	for _, ops := range p.Steps {
		file.Steps = append(file.Steps, frame.AppendBody(nil, 0, 0, ops))
	}
	data, _ := json.MarshalIndent(file, "", " ") // ids, numbers and bytes always encode
	return append(data, '\n')
}

// ParsePlan undoes [Plan.Bytes]. Its hashes are made anew from its Steps, so those are exactly what an approval covers.
// Whether its signer is a key of the account, only [Client.Progress] can say.
func ParsePlan(data []byte) (*Plan, error) {
	var file planFile
	if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &file); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadPlan, err)
	} else if file.Format != planFormat {
		return nil, fmt.Errorf("%w: its format is %.40q, and this release reads %q", ErrBadPlan, file.Format, planFormat)
	}
	p := &Plan{PlanTerms: file.PlanTerms, signature: file.Signature}
	for n, body := range file.Steps {
		tx, err := frame.ParseBody(body)
		if err != nil {
			return nil, fmt.Errorf("%w: step %d: %w", ErrBadPlan, n+1, err)
		}
		p.Steps = append(p.Steps, tx.AppendOps(nil))
	}
	if err := p.link(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadPlan, err)
	} else if !ed25519.Verify(p.PublicKey[:], p.message(), p.signature) {
		return nil, fmt.Errorf("%w: its signature does not fit", ErrBadPlan)
	}
	return p, nil
}
