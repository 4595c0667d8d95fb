# Promise checks

Every run of [the checker](../../promises/README.md), the failed and unfinished ones too.

| build | verdicts |
| --- | --- |
| b792e2f | [22 broken, 51 held, 11 not exercised](b792e2f.md) |
