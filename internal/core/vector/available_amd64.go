package vector

import "golang.org/x/sys/cpu"

func available() (all []*Kernels) {
	if x := &cpu.X86; x.HasAVX512F && x.HasAVX512BW && x.HasAVX512DQ && x.HasAVX512IFMA && x.HasAVX512VBMI2 && x.HasBMI2 {
		all = append(all, &Kernels{
			Name: "avx512", MinTerms: 16,
			field:     fieldKernels{mulAVX512, addAVX512, subAVX512, squareAVX512, thawAVX512, freezeAVX512},
			addPoints: addPointsAVX512, accumulate: accumulateAVX512, sha512x8: sha512x8AVX512,
			sha256x16: sha256x16AVX512, xorEntries: xorEntriesAVX512,
		})
	}
	if cpu.X86.HasAVX2 && cpu.X86.HasFMA {
		all = append(all, &Kernels{
			Name: "avx2", MinTerms: 22,
			field:     fieldKernels{mulAVX2, addAVX2, subAVX2, squareAVX2, thawAVX2, freezeAVX2},
			addPoints: addPointsAVX2, accumulate: accumulateAVX2, sha512x8: sha512x8AVX2,
		})
	}
	for _, k := range all {
		k.setConstants()
	}
	return all
}
