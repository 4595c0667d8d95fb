package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/consensus/beacon"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/types/bal"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/rlp"
)

// freshDatabase copies the genesis database and reads it once to warm it.
func freshDatabase(home, scratch string) (ethdb.Database, error) {
	if err := os.CopyFS(scratch, os.DirFS(filepath.Join(home, "genesis"))); err != nil {
		return nil, err
	}
	db, err := openPebble(scratch)
	if err != nil {
		return nil, err
	}
	mem := rawdb.NewMemoryDatabase()
	it := db.NewIterator(nil, nil)
	for it.Next() {
		if *inMemory {
			check(mem.Put(it.Key(), it.Value()))
		}
	}
	check(it.Error())
	it.Release()
	if *inMemory {
		return mem, db.Close()
	}
	return db, nil
}

func replay(home string) error {
	raw, err := os.ReadFile(filepath.Join(home, "chain.rlp"))
	if err != nil {
		return err
	}
	blocks, blockBytes, listBytes, err := decodeChain(raw)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp(home, "run")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	db, err := freshDatabase(home, scratch)
	if err != nil {
		return err
	}
	defer db.Close()

	cfg := core.DefaultConfig().WithStateScheme(rawdb.PathScheme)
	cfg.TrieCleanLimit, cfg.TrieDirtyLimit, cfg.SnapshotLimit = 4096, 1024, 4096
	cfg.NoPrefetch = *noPrefetch
	chain, err := core.NewBlockChain(db, nil, beacon.New(ethash.NewFaker()), cfg)
	if err != nil {
		return err
	}
	defer chain.Stop()
	if _, err := chain.InsertChain(blocks[:*warmBlocks]); err != nil {
		return err
	}
	timed, txs := blocks[*warmBlocks:], 0
	for _, b := range timed {
		txs += len(b.Transactions())
	}
	runtime.GC()
	if *cpuProfile != "" {
		f, err := os.Create(*cpuProfile)
		if err != nil {
			return err
		}
		defer f.Close()
		check(pprof.StartCPUProfile(f))
	}
	cpu, start := cpuTime(), time.Now()
	_, err = chain.InsertChain(timed)
	wall, cpu := time.Since(start), cpuTime()-cpu
	pprof.StopCPUProfile()
	if err != nil {
		return err
	}
	if chain.CurrentBlock().Hash() != blocks[len(blocks)-1].Hash() {
		return errors.New("import did not reach the generated head")
	}
	fmt.Printf("fork %s accounts %d txs_per_block %d zipf %g cores %d memdb %v prefetch %v\n",
		*fork, *accounts, *perBlock, *skew, runtime.GOMAXPROCS(0), *inMemory, !*noPrefetch)
	fmt.Printf("timed_txs %d wall_s %.2f cpu_us_per_tx %.1f bytes_per_tx %.1f access_list_bytes_per_tx %.1f\n",
		txs, wall.Seconds(), cpu.Seconds()*1e6/float64(txs), float64(blockBytes)/float64(*numTxs), float64(listBytes)/float64(*numTxs))
	fmt.Printf("geth_replay_tx_per_s %.0f\n", float64(txs)/wall.Seconds())
	return nil
}

func cpuTime() time.Duration {
	var ru syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &ru))
	return time.Duration(ru.Utime.Nano() + ru.Stime.Nano())
}

// decodeChain rebuilds the blocks from RLP, so no sender is cached.
func decodeChain(raw []byte) (blocks types.Blocks, blockBytes, listBytes int, err error) {
	var file chainFile
	if err := rlp.DecodeBytes(raw, &file); err != nil {
		return nil, 0, 0, err
	}
	for i, enc := range file.Blocks {
		b := new(types.Block)
		if err := rlp.DecodeBytes(enc, b); err != nil {
			return nil, 0, 0, err
		}
		blockBytes += len(enc)
		if i < len(file.Lists) {
			list := new(bal.BlockAccessList)
			if err := rlp.DecodeBytes(file.Lists[i], list); err != nil {
				return nil, 0, 0, err
			}
			b = b.WithAccessList(list)
			listBytes += len(file.Lists[i])
		}
		blocks = append(blocks, b)
	}
	return blocks, blockBytes, listBytes, nil
}
