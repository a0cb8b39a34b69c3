// Package cold keeps a cell's old append-only rows in object storage, once for all its copies.
//
// A Volume has the rows of one stretch of the log, in order of key. Build uploads it to every place and reads it back, after
// which the log may name it. Each copy then Adopts it: it checks the volume against its own rows, and adds its
// keys to the local index. A History is the volumes that a copy has adopted.
//
// The rows of a numbered table, such as a ledger, form groups of 19 or 20, with one fingerprint each. A volume that adds to a group
// also carries the group's older rows. So any page of 20 takes at most two ranged reads, however slowly it was written.
//
// # Format
//
// A volume is a folder CELL/ID, where ID is random. It has a manifest, which is object 0, and parts of about 16 MiB. An object's
// name is its number and its hash, so no name can stand for other bytes. A hash is the first 16 bytes of SHA-256.
// Numbers are as package codec writes them, unless they have a size, and are then big-endian.
//
//	object        "cellgate-cold 1\n", the ID of its key [8] or zeros, blocks
//	manifest      one block: for each part, its end, size and hash, and the length and hash of its last two blocks
//	part          blocks of rows, the directory, the fingerprints
//	rows          the length of the heads, the heads, the length of the keys, the keys less what they share, the values
//	head          how much of the last key a row shares, the length of the rest, the volume it was carried from or 0, its value's length
//	directory     for each block of rows: its end, length and hash
//	fingerprints  for each entry of the index: its fingerprint [8], and the volume whose entry it removes or 0
//
// An end is a key above all those of a block or a part, and above none of the next. An empty value deletes an older volume's row.
// Each block is compressed with Zstandard. It is then encrypted if there is a key, with a cipher of the folder's own,
// and the object's number [4] and the block's offset [8] as nonce. Hashes are of the bytes as stored.
//
// A stub stands for a volume that is lost. Its parts have no rows, and a directory of one byte.
//
// So a chain of hashes leads from the log to every row, and a read gives that row or an error. A copy keeps each volume's manifest and
// directories in one local file, to spare two reads. That is only a cache.
//
// journal/cold-history.md has the reasons, and the protocol for going cold.
package cold
