package main

// The model's key table, and what a place in it costs.

// A full table has spareLots lots of spare keys. A lot is lotKeys for each whole lotPer keys in the table.
const spareLots, lotKeys, lotPer = 16, 256, 65_536

func (m *Model) open(height Num) {
	m.accounts = append(m.accounts, &holder{opened: height})
	m.keys++
}

// register opens an account or adds a key. Edition 0 pays the fee to account 0, and later ones burn it.
func (m *Model) register(payer *holder, o Order, height Num) string {
	fee, room := m.chain.OpenAccountFee, m.keys < m.fullKeys
	if o.Kind == "add_key" {
		fee, room = m.keyFee()
		room = room && fee <= max(m.chain.AddKeyFee, o.Amount)
	}
	switch {
	case !room:
		return "state_full"
	case payer.available[0] < fee && m.chain.RulesEdition == 0:
		return "insufficient_funds"
	case payer.available[0] < fee:
		return "insufficient_fee"
	}
	if payer.available[0] -= fee; m.chain.RulesEdition == 0 {
		m.accounts[0].available[0] += fee
	}
	if o.Kind == "add_key" {
		m.keys++
	} else {
		m.open(height)
	}
	return "ok"
}

func (m *Model) keyFee() (fee Num, room bool) {
	if m.keys < m.fullKeys {
		return m.chain.AddKeyFee, true
	}
	taken, lot := m.keys-m.fullKeys, m.fullKeys/lotPer*lotKeys
	if m.chain.RulesEdition == 0 || taken >= spareLots*lot {
		return 0, false
	}
	return max(m.chain.AddKeyFee, 1) << (taken / lot), true
}
