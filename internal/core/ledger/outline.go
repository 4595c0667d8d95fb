package ledger

// InboxItemsOf returns how many items a transaction of a valid block added to the inbox.
func InboxItemsOf(raw []byte) int {
	if Kind(raw[0]) != KindInbox {
		return 0
	}
	r := &reader{rest: raw[headSize:]}
	r.u64() // its sequence number
	deposits := r.count(depositSize)
	r.take(deposits * depositSize)
	return deposits + r.count(1)
}
