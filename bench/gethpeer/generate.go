package main

import (
	"crypto/ecdsa"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus/beacon"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/ethdb/pebble"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/triedb"
	"github.com/ethereum/go-ethereum/triedb/pathdb"
)

// pick draws an account with probability roughly proportional to rank^-skew.
func pick(r *rand.Rand) int {
	top, u := float64(*accounts+1), r.Float64()
	x := math.Pow(top, u)
	if e := 1 - *skew; e != 0 {
		x = math.Pow(1+u*(math.Pow(top, e)-1), 1/e)
	}
	return min(int(x)-1, *accounts-1)
}

func parallel(n int, f func(i int)) {
	var wg sync.WaitGroup
	workers := runtime.GOMAXPROCS(0)
	for w := range workers {
		wg.Go(func() {
			for i := w; i < n; i += workers {
				f(i)
			}
		})
	}
	wg.Wait()
}

func newGenesis() *core.Genesis {
	cfg := *params.MergedTestChainConfig
	g := &core.Genesis{Config: &cfg, BaseFee: big.NewInt(7), Difficulty: new(big.Int), Alloc: make(types.GenesisAlloc, *accounts)}
	// Blocks stay under half full, so the base fee never rises.
	g.GasLimit = uint64(*perBlock)*params.TxGas*2 + 60_000_000
	if *fork == "shanghai" { // no system calls and no cap on block size
		cfg.CancunTime, cfg.PragueTime, cfg.OsakaTime = nil, nil, nil
		return g
	}
	cfg.AmsterdamTime = new(uint64)
	maps.Copy(g.Alloc, core.DeveloperGenesisBlock(g.GasLimit, nil).Alloc) // system contracts
	return g
}

// chainFile is what generate leaves on disk. Lists is empty before Amsterdam.
type chainFile struct {
	Blocks []rlp.RawValue
	Lists  []rlp.RawValue
}

func generate(home string) error {
	start := time.Now()
	if err := os.RemoveAll(home); err != nil {
		return err
	}
	type transfer struct {
		from, to int
		nonce    uint64
	}
	r := rand.New(rand.NewPCG(*seed, 0))
	plan, sent := make([]transfer, *numTxs), make([]uint64, *accounts)
	for i := range plan {
		from, to := pick(r), pick(r)
		plan[i] = transfer{from, to, sent[from]}
		sent[from]++
	}
	// Only accounts that send need a real key.
	keys, addrs := make([]*ecdsa.PrivateKey, *accounts), make([]common.Address, *accounts)
	parallel(*accounts, func(i int) {
		secret := crypto.Keccak256(fmt.Appendf(nil, "%d/%d", *seed, i))
		addrs[i] = common.BytesToAddress(secret)
		if sent[i] > 0 {
			keys[i] = crypto.ToECDSAUnsafe(secret)
			addrs[i] = crypto.PubkeyToAddress(keys[i].PublicKey)
		}
	})
	genesis := newGenesis()
	for _, a := range addrs {
		genesis.Alloc[a] = types.Account{Balance: big.NewInt(params.Ether)}
	}
	var pathErr error
	var wg sync.WaitGroup
	wg.Go(func() { pathErr = writeGenesis(filepath.Join(home, "genesis"), genesis) })

	signer := types.LatestSigner(genesis.Config)
	txs := make([]*types.Transaction, *numTxs)
	parallel(*numTxs, func(i int) {
		p := plan[i]
		txs[i] = types.MustSignNewTx(keys[p.from], signer, &types.LegacyTx{
			Nonce: p.nonce, To: &addrs[p.to], Value: big.NewInt(int64(1 + i%50_000)), Gas: params.TxGas, GasPrice: big.NewInt(8)})
		_, err := types.Sender(signer, txs[i]) // speeds up generation; RLP drops this cache
		check(err)
	})
	n := (*numTxs + *perBlock - 1) / *perBlock
	_, blocks, _ := core.GenerateChainWithGenesis(genesis, beacon.New(ethash.NewFaker()), n, func(i int, b *core.BlockGen) {
		for _, tx := range txs[i**perBlock : min((i+1)**perBlock, *numTxs)] {
			b.AddTx(tx)
		}
	})
	if wg.Wait(); pathErr != nil {
		return pathErr
	}
	var file chainFile
	for _, b := range blocks {
		file.Blocks = append(file.Blocks, encode(b))
		if list := b.AccessList(); list != nil {
			file.Lists = append(file.Lists, encode(list))
		}
	}
	tmp := filepath.Join(home, "chain.tmp")
	if err := os.WriteFile(tmp, encode(file), 0o644); err != nil {
		return err
	}
	fmt.Printf("generated in %.0f s\n", time.Since(start).Seconds())
	return os.Rename(tmp, filepath.Join(home, "chain.rlp"))
}

func encode(v any) []byte {
	b, err := rlp.EncodeToBytes(v)
	check(err)
	return b
}

func openPebble(path string) (ethdb.Database, error) {
	kv, err := pebble.New(path, 4096, 4096, "", false)
	if err != nil {
		return nil, err
	}
	return rawdb.NewDatabase(kv), nil // no freezer, so geth keeps no state history
}

// writeGenesis stores the genesis state in the path scheme, fully compacted.
func writeGenesis(path string, g *core.Genesis) error {
	db, err := openPebble(path)
	if err != nil {
		return err
	}
	tdb := triedb.NewDatabase(db, &triedb.Config{PathDB: pathdb.Defaults})
	if _, err := g.Commit(db, tdb, nil); err != nil {
		return err
	}
	return errors.Join(tdb.Close(), db.Compact(nil, nil), db.Close())
}
