//go:build !guest

package frame

import "crypto/sha512"

// StepHash returns the hash of [OpReader.Step].
func (r *OpReader) StepHash() [32]byte {
	sum := sha512.Sum512(r.Step())
	return [32]byte(sum[:])
}

// StepHash returns what an approval of these operations names. The first must be a [UseApproval], by any approver.
func StepHash(ops []Op) [32]byte {
	r := OpReader{cursor: cursor{data: appendOps(nil, ops)}}
	return r.StepHash()
}
