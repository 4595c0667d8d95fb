// Package volumes keeps old history in an archive, so that neither a node nor a read of it grows with the chain's age.
//
// A volume is about a gigabyte of a [segmentlog.Log]: its records, compressed, and a table from each term to
// the records that have it. A directory is over 64 volumes, or 64 directories of volumes, and its table
// says which of them have a term. The node itself keeps only the catalog, which lists what no directory covers yet:
//
//	catalog   ┌─ directory ─┬─ directory ─┬─ directory ┬ directory ┬ volume ┬ volume ┐  segments
//	          │  15 days    │  15 days    │  6 hours   │ 6 hours   │ 5 min  │ 5 min  │  on its disk
//
// So after a year at 40,000 a second, a search that finds nothing looks in about 90 tables, side by side.
//
// Every piece of a file is reached by its SHA-256 from the piece above it, and so from the catalog. The
// archive can therefore refuse a read, but cannot change its answer. No file is ever replaced or
// deleted, so any number of nodes can share an archive, and a catalog of any age still works.
// To give a new node all of history is to give it a catalog.
package volumes
