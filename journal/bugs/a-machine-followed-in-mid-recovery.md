# A machine followed the service in the middle of a recovery

**Found by** a test that failed once. New machines had the certificate from before an unattended recovery. A recovery onto them stopped after its
fence, and said that one had restarted.

**Cause.** The machine took up the current certificate between two steps, and any new certificate made it forget what it had restored.

**Fix.** It forgets nothing for the certificate of the very identity that is being recovered.

**Cost.** None. **Test.** `field/unattended/test_after_ransomware.py`.
