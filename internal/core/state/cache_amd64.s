#include "go_asm.h"
#include "textflag.h"

// func prefetchAll(pointers unsafe.Pointer, count int)
TEXT ·prefetchAll(SB), NOSPLIT, $0-16
	MOVQ pointers+0(FP), SI
	MOVQ count+8(FP), CX
	JMP  test

next:
	MOVQ       (SI), AX
	PREFETCHT0 (AX)
	ADDQ       $8, SI

test:
	DECQ CX
	JGE  next
	RET

// SLAB sets slab to the entry of the table in DX for a cell, and that cell's index to its offset there.
#define SLAB(index, slab) \
	MOVQ    index, slab;                   \
	SHRQ    $const_chunkLevel, slab;       \
	ANDL    $(const_allChunks-1), slab;    \
	MOVQ    (DX)(slab*8), slab;            \
	MOVWLZX index, index;                  \
	SHLL    $6, index

// func prefetchListed(table unsafe.Pointer, indexes *uint64, count int)
TEXT ·prefetchListed(SB), NOSPLIT, $0-24
	MOVQ table+0(FP), DX
	MOVQ indexes+8(FP), SI
	MOVQ count+16(FP), CX
	LEAQ (SI)(CX*8), SI
	NEGQ CX
	JZ   done

next:
	MOVQ       (SI)(CX*8), AX
	SLAB(AX, BX)
	ADDQ       BX, AX
	TESTQ      BX, BX
	CMOVQEQ    SI, AX       // an address that is not mapped would cost a walk of the page tables
	PREFETCHT0 (AX)
	INCQ       CX
	JNZ        next

done:
	RET

#define FOLD(at, old, new) \
	MOVOU  (keptCell_old+at)(SI), old; \
	MOVOU  at(BX)(AX*1), new;          \
	PXOR   new, old;                   \
	MOVNTO old, at(DI)

// func foldListed(table unsafe.Pointer, kept *keptCell, count int, indexes *Index, cells *Cell) int
TEXT ·foldListed(SB), NOSPLIT, $0-48
	MOVQ table+0(FP), DX
	MOVQ kept+8(FP), SI
	MOVQ count+16(FP), R9
	MOVQ indexes+24(FP), R8
	MOVQ cells+32(FP), DI
	XORL CX, CX

next:
	MOVQ  keptCell_index(SI), AX
	MOVNTIQ AX, (R8)(CX*8)
	SLAB(AX, BX)
	TESTQ BX, BX
	JZ    done
	FOLD(0, X0, X1)
	FOLD(16, X2, X3)
	FOLD(32, X4, X5)
	FOLD(48, X6, X7)
	ADDQ  $keptCell__size, SI
	ADDQ  $const_CellBytes, DI
	INCQ  CX
	CMPQ  CX, R9
	JNE   next

done:
	MOVQ CX, ret+40(FP)
	RET

// func settleStores()
TEXT ·settleStores(SB), NOSPLIT, $0-0
	SFENCE
	RET

// func prefetchEntries(pages *[256]*page, entries *byte, limit int) int
TEXT ·prefetchEntries(SB), NOSPLIT, $0-32
	MOVQ pages+0(FP), DI
	MOVQ entries+8(FP), SI
	MOVQ limit+16(FP), DX
	ADDQ SI, DX

entry:
	MOVBQZX    (SI), AX
	MOVBQZX    1(SI), BX
	SHLQ       $6, AX
	ADDQ       (DI)(BX*8), AX
	PREFETCHT0 (AX)
	MOVBQZX    2(SI), CX
	POPCNTQ    CX, CX
	LEAQ       (CX*8), BX
	BZHIQ      BX, 3(SI), BX
	POPCNTQ    BX, BX
	LEAQ       3(SI)(CX*1), SI
	ADDQ       BX, SI
	CMPQ       SI, DX
	JB         entry
	SUBQ       entries+8(FP), SI
	MOVQ       SI, ret+24(FP)
	RET
