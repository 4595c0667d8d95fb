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

// HALF swaps the four words at an offset, packs their changes at DI, and leaves their mask in a register.
#define HALF(offset, mask) \
	VMOVDQU   offset(SI), Y0; \
	VPXOR     offset(DX), Y0, Y1; \
	VMOVDQU   Y0, offset(DX); \
	VPCMPEQQ  Y1, Y3, Y2; \
	VMOVMSKPD Y2, mask; \
	XORL      $15, mask; \
	MOVL      mask, CX; \
	SHLL      $5, CX; \
	VMOVDQU   (R8)(CX*1), Y2; \
	VPERMD    Y1, Y2, Y1; \
	VMOVDQU   Y1, (DI)

// func swapAVX2(changes, cell, value *Cell, packings *[16][8]uint32) (mask uint8)
TEXT ·swapAVX2(SB), NOSPLIT, $0-33
	MOVQ    changes+0(FP), DI
	MOVQ    cell+8(FP), DX
	MOVQ    value+16(FP), SI
	MOVQ    packings+24(FP), R8
	VPXOR   Y3, Y3, Y3
	HALF(0, AX)
	POPCNTL AX, CX
	LEAQ    (DI)(CX*8), DI
	HALF(32, BX)
	SHLL    $4, BX
	ORL     BX, AX
	MOVB    AX, mask+32(FP)
	VZEROUPPER
	RET
