# JSON output replaced bytes that are not UTF-8

- **Found by** an independent tester (a model) who used the manual.
- **How it showed.** `consume --json` printed two values that ended in 0x80 and 0x81 as the same string, and exited with 0. `partition export --json` did the same to what may be the last copy of a record.
- **Cause.** `new String(bytes, UTF_8)` substitutes U+FFFD. The Kafka client does that to header keys too.
- **Fix.** Bytes that are not UTF-8 go into `keyBase64` or `valueBase64`, and the text field is absent, since null would mean a tombstone. The bytes of a header key come from a private field of `RecordHeader`, which has no accessor for them.
- **Rejected.** Base64 for everything breaks every script that reads text values. An option leaves the default wrong. Base64 in the same field, with a second one for the encoding, gives an old script wrong text again.
- **Test.** `RecordPrinterTest` failed before the fix. It also fails if a new client version removes that field.
