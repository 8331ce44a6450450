"""Parallel HDF5 on the mounts of two hosts, without the MPI-IO library, must store the written values or fail.

HDF5 writes the fill values on rank 0 and then enters a barrier. netCDF-4 enables fill values by default.
Kind: lost data with exit status 0. Controls: the local file system, and one mount for both ranks.
It needs h5pcc and mpirun.
"""

from pathlib import Path

import h5py

from mount_support import create_control_directory, mount_container
from support import assert_equal, run_case, run_process

FILE_COUNT = 40
SOURCE = r"""
#include <hdf5.h>
#include <stdlib.h>
#define CHECK_RESULT(call) if ((call) < 0) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
    int rank, values[1024], fill_value = -1;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int index = 0; index < 1024; index++) values[index] = 7;
    hsize_t length = 2048, count = 1024, start = rank * count;
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_DATASET_CREATE), file, dataset;
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    H5Pset_fill_value(creation, H5T_NATIVE_INT, &fill_value);
    hid_t file_space = H5Screate_simple(1, &length, NULL), memory_space = H5Screate_simple(1, &count, NULL);
    H5Sselect_hyperslab(file_space, H5S_SELECT_SET, &start, NULL, &count, NULL);
    for (int index = 0; index < atoi(argv[1]); index++) {
        char path[4096];
        snprintf(path, sizeof path, "%s/%d.h5", argv[2 + rank], index);
        CHECK_RESULT(file = H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, access));
        CHECK_RESULT(dataset = H5Dcreate(file, "field", H5T_NATIVE_INT, file_space, H5P_DEFAULT, creation, H5P_DEFAULT));
        CHECK_RESULT(H5Dwrite(dataset, H5T_NATIVE_INT, memory_space, file_space, H5P_DEFAULT, values));
        CHECK_RESULT(H5Dclose(dataset));
        CHECK_RESULT(H5Fclose(file));
    }
    return MPI_Finalize();
}
"""


def count_corrupt_files(first_directory, second_directory, accepts_refusal=False):
    result = run_process("mpirun", "--oversubscribe", "-n", 2, "./main", FILE_COUNT, first_directory, second_directory)
    if accepts_refusal and result.returncode == 3:
        return 0
    assert_equal(result.returncode, 0, "unexpected exit status of mpirun")
    corrupt_count = 0
    for index in range(FILE_COUNT):
        with h5py.File(first_directory / f"{index}.h5") as file:
            corrupt_count += bool((file["field"][:] != 7).any())
    return corrupt_count


def check_behaviour(pool):
    Path("main.c").write_text(SOURCE)
    run_process("h5pcc", "-o", "main", "main.c", check=True)
    control_directory = create_control_directory()
    assert_equal(
        count_corrupt_files(control_directory, control_directory), 0, "unexpected failure of the local control"
    )
    pool.run_command("container", "create", "run")
    with mount_container("run", "first") as first, mount_container("run", "second") as second:
        (first / "control").mkdir()
        assert_equal(count_corrupt_files(first / "control", first / "control"), 0, "unexpected failure on one mount")
        corrupt_count = count_corrupt_files(first, second, accepts_refusal=True)
        assert_equal(corrupt_count, 0, f"files with wrong values among {FILE_COUNT}, after exit status 0")
    return "no file has wrong values"


if __name__ == "__main__":
    run_case(check_behaviour)
