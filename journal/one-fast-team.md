# One team at 400 MB/s

**The question.** Does one team keep 400 MB/s through its merges? An earlier release collapsed at that rate on thirty machines. One machine of 32 cores carries a live team of 200 MB/s, and a
fault test shows that large merges don't slow a smaller one. But 400 MB/s takes about twenty cores for the nodes alone, and the collapse came with real links and disks.

**The smallest cluster that answers it** has 20 nodes of two cores, 12 stores of one and 10 senders of two. The load lasts 240 s, so that full segments are made.
