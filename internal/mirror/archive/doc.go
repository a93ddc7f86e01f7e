// Package archive keeps a mirror's copy of the log on disk, and answers from it: the view at a past
// version, the history of a link, an application or the plan, and the versions in a span of time.
//
// # Format, version 1
//
// The folder holds files named NUMBER-VERSION.view and NUMBER-VERSION.log, which are written in order
// of their numbers and never changed afterwards. A view is a snapshot (see package snapshot) of that
// version. A log holds the blocks after that version. Integers are little-endian, and checksums are
// CRC-32.
//
//	log:   "CAIRNLOG" format:4, frames
//	frame: first:8 last:8 index-size:4 body-size:4 index-checksum:4 body-checksum:4 checksum:4, index, body
//
// First and last are versions. The body is a pb.ArchiveFrame. The index has four bytes for each port
// whose link the frame changes, and eight for each operation in a write, so that a search reads few bodies. Four zero bytes may follow, which
// say that the frame holds no change of the plan.
//
// Beside a view lies NAME.parity, from which damage to it is restored. Sectors have 4 KiB, and number i is in stripe i mod n.
// There is a stripe for every 16 sectors, but 256 at least, or one for each if they are fewer.
//
//	parity: view-size:8, a checksum of each sector, the exclusive or of each stripe's sectors
//
// A file that fills a gap is named NUMBER-VERSION-EPOCH-PART, with the number of the file before the gap, or of the log that a view lacks. Such files come
// after that one, in order of epoch, version and part. They may repeat blocks that the next file has. A view is
// renamed to this form, or to a higher part, if a later file's name would otherwise sort before its own.
//
// A NUMBER-VERSION.plan file is a log of one frame, for a change of the plan that the mirror leapt over.
// Its run has that block, and only the headers of those that lead on to the certificate. For a recovery's version it has such a run for
// each folded change that was found, and then that version's header. Of several files for one version, the last counts.
//
// A NUMBER-VERSION.loose file is a log of blocks in a gap that no view leads to. It lists no links, and counts only where no log has the version.
//
// A NUMBER-VERSION.recovery file is a log of one frame too, for the version that a recovery made, whose view is the next
// file. Its last run is that version's header alone. A run before that has the blocks that the recovery folded into
// the version. They and their links keep the numbers that they had.
//
// The mirror keeps a copy of its trust file in the folder, which says whose blocks these are. Files of a history that an
// order has superseded end in .rival, and are never read.
//
// A frame is synced before the next is written, and each start opens a new log. So a crash can tear
// only a log's last frame, and nothing but a damaged view or its parity is ever written over. Whatever cannot be read,
// because it is torn, damaged or deleted, is a gap, like one that a leap leaves. The files are the only record of the gaps.
package archive
