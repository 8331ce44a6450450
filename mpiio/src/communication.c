// Commits a rank's queued writes before it sends anything to another rank.
//
// HDF5 and PnetCDF write on one rank, call a barrier or a broadcast, and read on another rank, without MPI_File_sync.
// A rank can learn of another's write only from a message that follows it, so this makes such reads correct, while
// consecutive writes are still packed.

#include "file.h"
#include "interpose.h"

// clang-format off
#define COMMIT_BEFORE(name, parameters, arguments) INTERPOSE(int, name, parameters, arguments, commit_queued_writes())

// A blocking call and its non-blocking variant. The lists omit the communicator.
#define COMMIT_BEFORE_BOTH(blocking, nonblocking, parameters, arguments) \
    COMMIT_BEFORE(blocking, APPEND(parameters, MPI_Comm communicator), APPEND(arguments, communicator)) \
    COMMIT_BEFORE(nonblocking, (UNPARENTHESIZE parameters, MPI_Comm communicator, MPI_Request *request), \
                  (UNPARENTHESIZE arguments, communicator, request))

// Groups of parameters, and their names. C is the type of a count, and D that of a displacement.
#define SEND(C) const void *input, C input_count, MPI_Datatype input_type
#define SEND_NAMES input, input_count, input_type
#define RECEIVE(C) void *output, C output_count, MPI_Datatype output_type
#define RECEIVE_NAMES output, output_count, output_type
#define SEND_V(C, D) const void *input, const C input_counts[], const D input_offsets[], MPI_Datatype input_type
#define SEND_W(C, D) const void *input, const C input_counts[], const D input_offsets[], const MPI_Datatype input_type[]
#define SEND_V_NAMES input, input_counts, input_offsets, input_type
#define RECEIVE_V(C, D) void *output, const C output_counts[], const D output_offsets[], MPI_Datatype output_type
#define RECEIVE_W(C, D) \
    void *output, const C output_counts[], const D output_offsets[], const MPI_Datatype output_type[]
#define RECEIVE_V_NAMES output, output_counts, output_offsets, output_type
#define REDUCE(count_parameter) const void *input, void *output, count_parameter, MPI_Datatype type, MPI_Op operation
#define REDUCE_NAMES input, output, count, type, operation

// The calls that take counts. S is the suffix of their names.
#define DEFINE_COUNTED_CALLS(S, C, D) \
    COMMIT_BEFORE_BOTH(Send##S, Isend##S, (SEND(C), int target, int tag), (SEND_NAMES, target, tag)) \
    COMMIT_BEFORE_BOTH(Bsend##S, Ibsend##S, (SEND(C), int target, int tag), (SEND_NAMES, target, tag)) \
    COMMIT_BEFORE_BOTH(Rsend##S, Irsend##S, (SEND(C), int target, int tag), (SEND_NAMES, target, tag)) \
    COMMIT_BEFORE_BOTH(Ssend##S, Issend##S, (SEND(C), int target, int tag), (SEND_NAMES, target, tag)) \
    DEFINE_EXCHANGES(Sendrecv, S, C, MPI_Status) \
    COMMIT_BEFORE_BOTH(Bcast##S, Ibcast##S, (RECEIVE(C), int root), (RECEIVE_NAMES, root)) \
    COMMIT_BEFORE_BOTH(Gather##S, Igather##S, (SEND(C), RECEIVE(C), int root), (SEND_NAMES, RECEIVE_NAMES, root)) \
    COMMIT_BEFORE_BOTH(Scatter##S, Iscatter##S, (SEND(C), RECEIVE(C), int root), (SEND_NAMES, RECEIVE_NAMES, root)) \
    COMMIT_BEFORE_BOTH(Gatherv##S, Igatherv##S, (SEND(C), RECEIVE_V(C, D), int root), \
                       (SEND_NAMES, RECEIVE_V_NAMES, root)) \
    COMMIT_BEFORE_BOTH(Scatterv##S, Iscatterv##S, (SEND_V(C, D), RECEIVE(C), int root), \
                       (SEND_V_NAMES, RECEIVE_NAMES, root)) \
    DEFINE_ALL_TO_ALL(All, Iall, S, C, D, D) \
    DEFINE_ALL_TO_ALL(Neighbor_all, Ineighbor_all, S, C, D, MPI_Aint) \
    COMMIT_BEFORE_BOTH(Reduce##S, Ireduce##S, (REDUCE(C count), int root), (REDUCE_NAMES, root)) \
    COMMIT_BEFORE_BOTH(Allreduce##S, Iallreduce##S, (REDUCE(C count)), (REDUCE_NAMES)) \
    COMMIT_BEFORE_BOTH(Scan##S, Iscan##S, (REDUCE(C count)), (REDUCE_NAMES)) \
    COMMIT_BEFORE_BOTH(Exscan##S, Iexscan##S, (REDUCE(C count)), (REDUCE_NAMES)) \
    COMMIT_BEFORE_BOTH(Reduce_scatter##S, Ireduce_scatter##S, (REDUCE(const C count[])), (REDUCE_NAMES)) \
    COMMIT_BEFORE_BOTH(Reduce_scatter_block##S, Ireduce_scatter_block##S, (REDUCE(C count)), (REDUCE_NAMES))

// W is the type of a displacement of alltoallw.
#define DEFINE_ALL_TO_ALL(blocking, nonblocking, S, C, D, W) \
    COMMIT_BEFORE_BOTH(blocking##gather##S, nonblocking##gather##S, (SEND(C), RECEIVE(C)), \
                       (SEND_NAMES, RECEIVE_NAMES)) \
    COMMIT_BEFORE_BOTH(blocking##gatherv##S, nonblocking##gatherv##S, (SEND(C), RECEIVE_V(C, D)), \
                       (SEND_NAMES, RECEIVE_V_NAMES)) \
    COMMIT_BEFORE_BOTH(blocking##toall##S, nonblocking##toall##S, (SEND(C), RECEIVE(C)), (SEND_NAMES, RECEIVE_NAMES)) \
    COMMIT_BEFORE_BOTH(blocking##toallv##S, nonblocking##toallv##S, (SEND_V(C, D), RECEIVE_V(C, D)), \
                       (SEND_V_NAMES, RECEIVE_V_NAMES)) \
    COMMIT_BEFORE_BOTH(blocking##toallw##S, nonblocking##toallw##S, (SEND_W(C, W), RECEIVE_W(C, W)), \
                       (SEND_V_NAMES, RECEIVE_V_NAMES))

#define DEFINE_EXCHANGES(name, S, C, result_type) \
    COMMIT_BEFORE(name##S, (SEND(C), int target, int tag, RECEIVE(C), int source, int source_tag, \
                            MPI_Comm communicator, result_type *result), \
                  (SEND_NAMES, target, tag, RECEIVE_NAMES, source, source_tag, communicator, result)) \
    COMMIT_BEFORE(name##_replace##S, (RECEIVE(C), int target, int tag, int source, int source_tag, \
                                      MPI_Comm communicator, result_type *result), \
                  (RECEIVE_NAMES, target, tag, source, source_tag, communicator, result))

DEFINE_COUNTED_CALLS(, int, int)
#if MPI_VERSION >= 4
DEFINE_COUNTED_CALLS(_c, MPI_Count, MPI_Aint)
DEFINE_EXCHANGES(Isendrecv, , int, MPI_Request)
DEFINE_EXCHANGES(Isendrecv, _c, MPI_Count, MPI_Request)
#endif

COMMIT_BEFORE(Barrier, (MPI_Comm communicator), (communicator))
COMMIT_BEFORE(Ibarrier, (MPI_Comm communicator, MPI_Request *request), (communicator, request))
COMMIT_BEFORE(Start, (MPI_Request *request), (request))
COMMIT_BEFORE(Startall, (int count, MPI_Request requests[]), (count, requests))
COMMIT_BEFORE(Comm_dup, (MPI_Comm communicator, MPI_Comm *result), (communicator, result))
COMMIT_BEFORE(Comm_create, (MPI_Comm communicator, MPI_Group group, MPI_Comm *result), (communicator, group, result))
COMMIT_BEFORE(Comm_split, (MPI_Comm communicator, int color, int key, MPI_Comm *result),
              (communicator, color, key, result))
COMMIT_BEFORE(Win_fence, (int assertion, MPI_Win window), (assertion, window))
COMMIT_BEFORE(Win_post, (MPI_Group group, int assertion, MPI_Win window), (group, assertion, window))
COMMIT_BEFORE(Win_complete, (MPI_Win window), (window))
COMMIT_BEFORE(Win_unlock, (int rank, MPI_Win window), (rank, window))
COMMIT_BEFORE(Win_unlock_all, (MPI_Win window), (window))
// A program that omits MPI_File_close loses nothing on a local file system either.
COMMIT_BEFORE(Finalize, (void), ())
