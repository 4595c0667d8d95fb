# Edition 4's prices

A unit of a block's cap stands for the slowest time of any, and a plain transaction is charged less than its gas. The first prices are
worked out from `BenchmarkAttack` under edition 3, and have yet to be fitted.
