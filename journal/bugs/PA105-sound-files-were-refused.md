# PA105: A postal address of two lines, or an accounting zero, got a file refused

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** the address was taken for rows between stray quotes, and `$ -` for no number.
- **Cause:** the guard only counted separators. The dash had no case.
- **Fix:** a quoted cell hides rows only if a piece of it has the shape of the account, amount or key in whose column it would lie. A dash beside a currency sign is 0.
- **Cost:** none.
- **Tests:** `payrun.TestAccountingZerosAndPostalAddressesAreRead`.
- **Second reading:** the first fix tried each shape at one place, so a comma in a name let stray quotes lose a row. It now tries every place that the surplus allows (`TestStrayQuotesLoseNoRowWhoseNameHasAComma`).
