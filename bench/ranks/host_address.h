// Gives the ranks of each modelled client host a source address, by which LoopbackLinks selects the host's link.

#ifndef HOST_ADDRESS_H
#define HOST_ADDRESS_H

// Makes all later connections of this process start at the address of the host `host_index`.
void select_host_address(int host_index);

#endif
