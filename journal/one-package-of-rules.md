# One package of rules

Each edition was a copy of the package before it. `edition2` shared 5,910 of its 5,971 lines with `rules`, the parallel executor among them.
And the guest of new chains was built from `rules`, so even a change that kept every root made a new image, and needed a new edition.

| option | for | against |
| --- | --- | --- |
| a copy for each edition | old rules cannot change by accident | 6,000 lines each time, and no speed work reaches old chains |
| run old editions in the emulator | no native twin at all | about a thousand instructions for each unit of gas, so replay from genesis could not keep pace |
| **one package, with switches** | eight uses of `since(3)`, and five of the edition's number | a slip can change an old root, so the retired images must be the tests' truth |

Edition 3's image is now retired though new chains have it, and the source builds the draft of the next. The emulator was weighed only on paper.

**Each switch has a test.** `switches_test.go` plays a few frames for each under editions 2, 3 and the draft, natively and in that edition's image.
Each switch was then stuck at "always" and at "never", and those tests caught every one of the 26 builds. A first draft had one more, around
`hasRecentTwin`. No test could catch it, since edition 2 leaves those tables empty, so it was taken out.

**What edition 2 now reads.** It looks at keyrings and key notes, which it never writes. They lie where edition 0 had its books, which the move to
edition 1 erases. So its witnesses have a few empty cells more than its image asks for.

**Cost.** An image that no release has is now taken for the draft's edition, 4, and no longer for 3. A pool so refuses it on a chain of edition 2, where
it could never have taken over.
