# E4: a phone hid facts, and search missed things

Status: fixed

- **How it showed.** Losers, dates and order ids were hidden, and "withdrawal 0" found nothing.
- **Cause.** Narrow pages dropped cells, and search knew few forms.
- **Fix.** The cells stay, and search knows those forms.
- **Test.** those of E3, and "a withdrawal is found by its number". With the fix undone, the run finds cells hidden at 360 pixels; finds nothing.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [explorer](../explorer.md), [failed-before](../failed-before.md).
