# Format evolution

**Problem.** No format of 0.1.0 could change. `MetadataCodec` refused missing and unknown fields, Java names were the stored names, and peers required equal versions.

| Option | Result |
|---|---|
| Accept any missing field | A field lost to a bug or a rename would read as 0 or null, which for an offset or a limit deletes data. Not built |
| A schema compiler such as Protocol Buffers | A second definition of each record, and still a reader for the Smile of 0.1.0. Not built |
| **Mark each added field with `@AddedField`; ignore unknown ones** | Only marked fields may be missing. `StoredNamesTest` compares the stored names with the list of each release, so a rename fails a test |

One feature level in the metadata log gates all formats together, since separate levels would allow combinations that no test runs. No code speaks the
protocols of 0.1.0, so that one upgrade needs a full stop.
