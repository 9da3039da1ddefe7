# Versions that a delete or an overwrite hides

## The problem

Object Lock keeps every version of a file, but lets a plain DELETE or PUT hide it. Release 0.4.0 read only the
newest. On SeaweedFS with a lock, 3,400 payments, every disk lost and only `unsealed/` deleted, it recovered at
seqno 3,012 while the bucket held the rest.

## Options

| option | for | against |
| --- | --- | --- |
| Read as of a time that the operator names | No file is judged | He must know when the attack began, and good uploads go on during it |
| Every reader tries earlier versions when one fails | No step for the operator | Every listing becomes one of versions. The scrub would count a version that a lifecycle rule is about to expire, so the files must be written back anyway |
| The search refuses, and one command writes the sound versions back | Readers stay as they are, and a dry run still writes nothing | One more step. Every changed file passes through the operator's machine |

The third was built. The other two were only reasoned about.

## How it judges

A file whose current version has the ETag of its first is taken as unchanged, and not read. Of the others, the newest
version that fits its name wins. The oldest would be wrong: replicas rightly replace damaged copies, snapshots and the marker.

A search lists the versions of the top folder, of `ledger/`, and of the newest runs. It reads at most 64 changed segments
and 64 changed runs. That bounds its time after a restore in a bucket whose encryption makes equal bytes differ in ETag.

Not measured: the time at 3 TB. It is one download and one upload at least, where a copy on the server would save the upload.

## Listings

The S3 library has no call for versions, ignores `IsTruncated`, and reads any XML as an empty page. So Kedge builds
both listing requests itself, and the library signs and sends them.
