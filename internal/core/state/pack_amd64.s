#include "go_asm.h"
#include "textflag.h"

#define PLACES ((1<<const_placeBits)-1)

// func packAVX512(out *byte, last int, keys *uint64, cells *Cell, ends *uint32) (done, added int)
//
// For each key it adds the change to a sum in Z0, and writes the sum's entry. It moves past that only at the cell's last key.
TEXT ·packAVX512(SB), NOSPLIT, $0-56
	MOVQ   out+0(FP), DI
	MOVQ   last+8(FP), R15
	ADDQ   DI, R15
	MOVQ   keys+16(FP), SI
	MOVQ   cells+24(FP), R8
	MOVQ   ends+32(FP), R9
	VPXORQ Z0, Z0, Z0
	KXNORB K1, K1, K1      // all ones if the key counts

next:
	MOVL       (8*const_packAhead)(SI), AX
	ANDL       $PLACES, AX
	SHLQ       $6, AX
	PREFETCHT0 (R8)(AX*1)

	MOVQ   (SI), AX
	MOVL   AX, BX
	ANDL   $PLACES, BX
	MOVL   (R9)(BX*4), R10          // where its fold ends
	SHLQ   $6, BX
	VPXORQ (R8)(BX*1), Z0, K1, Z0

	VPTESTMQ      Z0, Z0, K2        // the mask of words
	VPTESTMB      Z0, Z0, K3        // all eight masks of bytes
	KMOVB         K2, CX
	KMOVQ         K3, DX
	VMOVQ         DX, X1
	VPCOMPRESSB   X1, K2, X1
	VMOVDQA64     Z0, Z2
	VPCOMPRESSB   Z0, K3, Z2
	RORXQ         $const_placeBits, AX, BX
	MOVW          BX, (DI)
	MOVB          CX, 2(DI)
	VMOVQ         X1, const_entryHeaderBytes(DI)
	POPCNTL       CX, CX
	POPCNTQ       DX, DX
	VMOVDQU64     Z2, const_entryHeaderBytes(DI)(CX*1)
	LEAQ          const_entryHeaderBytes(CX)(DX*1), DX
	TESTL         CX, CX
	CMOVQEQ       CX, DX            // the entry's size, or 0 if nothing has changed

	ADDQ $8, SI
	MOVQ (SI), BX
	XORQ BX, AX
	SHRQ $const_placeBits, AX       // 0 if the next key is of the same cell
	ANDL $PLACES, BX
	CMPL BX, R10
	SBBL R10, R10                   // all ones if the next is before the fold's end
	CMPQ AX, $1
	SBBQ R11, R11                   // all ones if it is of the same cell
	ANDL R11, R10
	NOTL R10

	KMOVB       R10, K1
	KMOVB       R11, K4
	VMOVDQA64.Z Z0, K4, Z0
	ANDNQ       DX, R11, DX
	ADDQ        DX, DI              // so it can pass the last place only between two cells

	SHRQ $const_chunkLevel, AX
	JNZ  done
	CMPQ DI, R15
	JLS  next

done:
	VZEROUPPER
	SUBQ keys+16(FP), SI
	SHRQ $3, SI
	MOVQ SI, done+40(FP)
	SUBQ out+0(FP), DI
	MOVQ DI, added+48(FP)
	RET
