# Independent check of the storage changes and the new tools

Crashes under load with damage found bug [311](../bugs/311-repair-skips-blocks.md).
