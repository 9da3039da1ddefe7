# A silent archive held up a recovery through keepers

**Found by** a model, testing unattended recovery. With a bucket that dropped packets, a recovery onto empty disks took 50 to 155 s to its first payment, and not 3 s.

**Cause.** Before it copied the state's files from a keeper, each new replica asked whether the archive had them. It then asked the archive first for the runs of ids. Each question took 50 s to fail.

**Fix.** The first question gets 2 s, and the files are then copied. Runs of ids are read as look-ups read history: the archive gets 10 s, and is then passed over.

**Cost.** An archive that takes over 2 s to answer makes a recovery copy files that it need not. Payments with plain ids can still wait 10 s for a silent one.

**Test.** `field/archive/test_silent_archive.py`.
