package ledger

// InboxItemsOf returns how many items a transaction of a valid block added to the inbox.
func InboxItemsOf(raw []byte) int {
	if Kind(raw[0]) != KindInbox && Kind(raw[0]) != KindList {
		return 0
	}
	r := &reader{rest: raw[headSize:]}
	r.u64() // its sequence number
	if Kind(raw[0]) == KindList {
		return r.count(1)
	}
	return len(r.deposits()) + r.count(1)
}
