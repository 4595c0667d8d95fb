# One identity for an invoice

**Problem.** A reference serves its payer once, so `pay` and the app each added the payee's number to one that was taken. Four places took it off again, or failed to:
[PA100](bugs/PA100-a-shared-invoice-number-was-paid-twice.md), [PA101](bugs/PA101-a-statement-lost-a-shared-invoice.md) and [PA108](bugs/PA108-requests-and-parts-of-invoices.md).

**Choice.** One function, `InvoiceOf`, in each library. Aliases, statements and requests all go through it. [The format](../docs/programmers/signing.md#invoices) has vectors. The other options were weighed on paper, and not built.

| option | verdict |
| --- | --- |
| Make references unique for each payee, in the rules | It would remove the ending. But a retry with a corrected account would then pay twice, and chains of edition 2 would gain nothing. |
| Always add the payee | Programs post plain numbers, and would no longer meet the commands. |
| Have the libraries shorten `März @42` by themselves | A program that retried across its upgrade would post another reference, and pay twice. |
| Hash the number alone, and keep the ending readable | Chosen, for `pay` and the app. [A plain transfer refuses the long text](bugs/PA115-a-long-shared-invoice-has-two-references.md). In base64url, 16 bytes leave room for ten digits and a part. |

**Parts** are numbered, so two phones that have seen the same payments choose the same reference, and the chain makes one. A part names the present as its `after`, or two equal halves would be refused as similar.

**A request** counts only the first alias as paid. The others join `2027-1-11` to `2027-11-1`, which is right for stopping a payer and wrong for telling a payee that the money has come.
