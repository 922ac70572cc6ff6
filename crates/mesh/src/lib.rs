//! What joins machines into a cluster: disks, calls between nodes, and Raft groups.
