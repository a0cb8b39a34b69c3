# Streaming transfers

**Problem.** A transfer waited up to 50 ms for its home's pulse, up to 250 ms for a packet, and up to 50 ms for the receiver's pulse. Behind another between the same cells it
[first waited for that one's answer](bugs/transfer-behind-another.md). Its credit and its settlement each took a log entry on three copies.

**Design.** A message leaves when it is applied. A batch may name the message that it follows, and is ignored unless that is handled. Batches and acknowledgements share entries.
