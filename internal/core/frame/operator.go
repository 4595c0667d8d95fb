package frame

// OperatorKey is no key's number. From edition 2, a sequenced frame whose only transaction names it is the operator's
// own. The ledger has checked who posted the frame, so the rules ignore its signature and its sequence number.
const OperatorKey = 1<<32 - 1

// OperatorEdition is the first that takes such a frame.
const OperatorEdition = 2

// OperatorTx returns a transaction of the operator's. To the rules, its number only gives it an id of its own.
func OperatorTx(number uint64, ops []Op) []byte {
	return append(AppendBody(nil, OperatorKey, number, ops), make([]byte, SignatureSize)...)
}

// IsOperators reports whether a frame with these transactions is the operator's own.
func IsOperators(kind Kind, txs []Entry) bool {
	return kind == Sequenced && len(txs) == 1 && txs[0].Key == OperatorKey
}

// UserTxs returns how many transactions of users a sequenced frame declares.
func UserTxs(data []byte) int {
	header, _ := ReadHeader(data)
	if c := (cursor{data: data, at: HeaderSize}); header.Signatures == 1 && c.uvarint() == OperatorKey {
		return 0
	}
	return int(header.Signatures)
}
