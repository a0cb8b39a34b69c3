# Changing the archive key stopped the backup until the last machine had it

**Found by** a tester, which was a model, on 068a7675. One store got the new line 40 s before the rest, as the manual allows. No cut was made in that time, and nothing went cold.

**Cause.** A node encrypted with the last line of its own file at once, and the keeper could not check what it could not decrypt.

| Option | Verdict |
|---|---|
| Document two passes | The steps that operators know would still stop the backup |
| Have `apply` name the key in the configuration | An appended line alone would silently change nothing |
| **Encrypt with the last key that no node lacks** | Built |

**Fix.** Stores and members report the ids of their keys, and members tell the stores which of those all have. A word stands for a minute, and so outlasts a restart. A node that starts with several keys waits up to 2.5 s for one before it uses the archive. `archive_keys_differ` names a machine that was missed, since the old key would stay in use.

**Cost.** Each report has up to 9 bytes more for each key, and the file is read each second.

**Limits.** A node that is down for over a minute is left out. If it returns without the key, it cannot read what was written meanwhile, and the others go back to the old key. A node on 068a7675 neither reports its keys nor waits for the others.

**Tests.** `TestAKeyEncryptsOnlyOnceNoNodeLacksIt` and `TestAMachineThatLacksTheNewArchiveKeyIsNamed`.
