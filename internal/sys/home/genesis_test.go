package home

import "testing"

func TestEachNewGenesisHasANonceOfItsOwn(t *testing.T) { // fault E3
	if a, b := NewGenesis(), NewGenesis(); a.Nonce == b.Nonce {
		t.Error("two deployments would have one id")
	}
}
