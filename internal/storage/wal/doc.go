// Package wal is a write-ahead log of opaque records. It starts no goroutine
// and reads no clock.
//
// # Format, version 1
//
// The log is a run of numbered segment files. All integers are little-endian,
// and checksums are CRC-32C.
//
//	segment: "CAIRNWAL" version:4 number:8 size:8 salt:8 checksum:4, zeros up to 512, frames
//	frame:   salt:8 offset:8 length:4 last:4 body-checksum:4 checksum:4, body
//	body:    (length:uvarint record)...
//
// A segment is filled with zeros before it is used, or is an old one under a new
// salt, so that a sync changes no file system metadata.
// One [Log.Sync] writes one frame, which a crash keeps
// whole or not at all. A frame marked last sends the reader on to the next
// segment, which was durable before that frame was written.
//
// # Torn or damaged
//
// A frame is written only after the one before it is synced, and each sync is
// followed at once by a trailer: an empty frame, which the next frame overwrites.
// So a bad frame with any valid frame header after it was once synced, and the
// log is damaged. A bad frame with none after it is a torn tail. The random
// salt keeps a record's content from passing for a frame header.
//
// The newest trailer is itself unsynced until [Log.Close]. Damage to the newest
// frame that also takes its trailer therefore looks like a torn tail. It is a
// rollback by one sync, which no disk can show and only the peers can.
package wal
