package workload

// Busiest returns that many accounts, the busiest first.
func (p *Population) Busiest(count int) []uint64 {
	accounts := make([]uint64, count)
	for rank := range accounts {
		accounts[rank] = p.account(uint64(rank))
	}
	return accounts
}
