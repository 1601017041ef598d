# 76: zero-padded numbers were octal

**Found by** an independent tester of the operator's tools.

**Symptom.** `--id 010`, as derived from a host name such as `mx010`, joined as node 8. When that node stopped, the power
fence was told to turn off machine 8. `mkfs --size 0500M` made 320 MiB.

**Cause.** CLI11 converts integers with base 0.

**Fix.** Leading zeros are removed from every integer and size option of every command, and from the sizes in the configuration file.

**Test.** `DecimalArgumentTest.LeadingZerosDoNotMakeANumberOctal` saw node 8 and 64 GiB before.

**Cost.** A node that was started as `010` changes its id from 8 to 10. The changelog says so.
