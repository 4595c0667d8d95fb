//go:build guest

#include "go_asm.h"
#include "textflag.h"

TEXT ·Label(SB), NOSPLIT, $0-8
	MOV	n+0(FP), A0
	MOV	$const_callLabel, A7
	ECALL
	RET

TEXT ·LoadCell(SB), NOSPLIT, $0-16
	MOV	index+0(FP), A0
	MOV	cell+8(FP), A1
	MOV	$const_callLoadCell, A7
	ECALL
	RET

TEXT ·StoreCell(SB), NOSPLIT, $0-16
	MOV	index+0(FP), A0
	MOV	cell+8(FP), A1
	MOV	$const_callStoreCell, A7
	ECALL
	RET

TEXT ·LoadFrameInfo(SB), NOSPLIT, $0-8
	MOV	info+0(FP), A0
	MOV	$const_callLoadFrameInfo, A7
	ECALL
	RET

TEXT ·LoadFramePage(SB), NOSPLIT, $0-16
	MOV	n+0(FP), A0
	MOV	to+8(FP), A1
	MOV	$const_callLoadFramePage, A7
	ECALL
	RET

TEXT ·SHA512Block(SB), NOSPLIT, $0-17
	MOV	digest+0(FP), A0
	MOV	block+8(FP), A1
	MOVBU	first+16(FP), A2
	MOV	$const_callSHA512Block, A7
	ECALL
	RET

TEXT ·ScalarMul(SB), NOSPLIT, $0-24
	MOV	product+0(FP), A0
	MOV	a+8(FP), A1
	MOV	b+16(FP), A2
	MOV	$const_callScalarMul, A7
	ECALL
	RET

TEXT ·PointMulAdd(SB), NOSPLIT, $0-25
	MOV	sum+0(FP), A0
	MOV	scalar+8(FP), A1
	MOV	point+16(FP), A2
	MOV	$const_callPointMulAdd, A7
	ECALL
	MOVB	A0, ret+24(FP)
	RET

TEXT ·CheckSignature(SB), NOSPLIT, $0-17
	MOV	sum+0(FP), A0
	MOV	s+8(FP), A1
	MOV	$const_callCheckSignature, A7
	ECALL
	MOVB	A0, ret+16(FP)
	RET

TEXT ·CheckKey(SB), NOSPLIT, $0-9
	MOV	key+0(FP), A0
	MOV	$const_callCheckKey, A7
	ECALL
	MOVB	A0, ret+8(FP)
	RET
