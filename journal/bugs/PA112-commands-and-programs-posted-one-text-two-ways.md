# PA112: A command and a program both paid an invoice, under the very same text

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** four references with an odd space or a decomposed letter were each paid twice.
- **Cause:** the commands tidied the text, and the libraries did not.
- **Fix:** tidying is now the libraries' own function, and they refuse a reference that it would change. Tidying unasked would have paid twice a payment that was retried across the upgrade.
- **Cost:** a program with such references must call it.
- **Tests:** the `tidy` invoices of the shared cases.
