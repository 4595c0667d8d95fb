# AR2: a node archived into the bare folder of an unmounted disk
Status: fixed

**How it showed.** A second reader put an empty folder in an archive's place. The node wrote on there, and deleted its own copies. Mounting the disk again would have hidden them.

**Fix.** A node notes the archive's mount point in its home, and refuses to store while that is no longer one. `TestNothingIsStoredWhereADiskWasMounted` shows it.

**Not chosen.** A marker inside the archive cannot tell an unmounted disk from a new one, which should be refilled with no help. A device's number can change at a reboot.

**Cost.** An operator who moves the archive onto the home's disk, at the same path, must delete one file. The error says which.
