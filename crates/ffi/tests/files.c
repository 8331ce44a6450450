// Tests the directories and files of the C interface.

#include <epochstore_files.h>
#include <sys/wait.h>
#include <unistd.h>

#include "check.h"

#define SPANS(...) ((const epochstore_file_span[]){__VA_ARGS__})

static void append_entry(void *listing, const char *name, int kind) {
    strcat(strcat(listing, name), kind == EPOCHSTORE_KIND_DIRECTORY ? "/ " : " ");
}

static void test_interleaved_writers(epochstore_handle tree) {
    // More runs than the library expands or commits at once.
    enum { RUN_COUNT = 70000 };
    static int32_t even[RUN_COUNT], odd[RUN_COUNT], actual[2 * RUN_COUNT + 1];
    for (int index = 0; index < RUN_COUNT; index++) even[index] = 2 * index, odd[index] = 2 * index + 1;
    epochstore_handle first, second, other_tree;
    char exported[4096];
    size_t length, read_bytes;
    CHECK_OK(epochstore_open_file(tree, "run/shared", EPOCHSTORE_FILE_WRITE | EPOCHSTORE_FILE_EXCLUSIVE, 65536, &first));
    CHECK_ERROR(epochstore_export_file(first, exported, 4, &length), INVALID_ARGUMENT, "capacity=4");
    CHECK_OK(epochstore_export_file(first, exported, sizeof exported, &length));
    CHECK_OK(epochstore_open_file_system(NULL, "files", NULL, 0, &other_tree));
    CHECK_ERROR(epochstore_attach_file(other_tree, exported, length - 1, &second), INVALID_ARGUMENT, "exported file");
    CHECK_OK(epochstore_attach_file(other_tree, exported, length, &second));
    CHECK_OK(epochstore_close(other_tree));

    CHECK_OK(epochstore_write_file(first, SPANS({0, 4, 8, RUN_COUNT}), 1, even));
    CHECK_OK(epochstore_write_file(second, SPANS({4, 4, 0, 1}, {12, 4, 8, RUN_COUNT - 1}), 2, odd));
    CHECK_OK(epochstore_close(second));
    CHECK_OK(epochstore_sync_file(first));
    CHECK_OK(epochstore_read_file(first, SPANS({0, sizeof actual, 0, 1}), 1, actual, &read_bytes));
    CHECK(read_bytes == 8 * RUN_COUNT);
    for (int index = 0; index < 2 * RUN_COUNT; index++) CHECK(actual[index] == index);
    CHECK_OK(epochstore_read_file(first, SPANS({4, 4, 8, RUN_COUNT}), 1, actual, NULL));
    CHECK(memcmp(actual, odd, sizeof odd) == 0);

    uint64_t size;
    CHECK_ERROR(epochstore_write_file(first, SPANS({1, 1, INT64_MAX, 3}), 1, even), INVALID_ARGUMENT, "ends above");
    CHECK_OK(epochstore_set_file_size(first, 8));
    CHECK_OK(epochstore_extend_file(first, 10));
    CHECK_OK(epochstore_extend_file(first, 9));
    CHECK_OK(epochstore_get_file_size(first, &size));
    CHECK(size == 10);
    CHECK_OK(epochstore_close(first));
}

static void test_rename_through_other_file_system(epochstore_handle tree) {
    epochstore_handle other_tree, file;
    epochstore_path_status status;
    CHECK_OK(epochstore_open_file_system(NULL, "files", NULL, 0, &other_tree));
    CHECK_OK(epochstore_open_file(other_tree, "source", EPOCHSTORE_FILE_WRITE | EPOCHSTORE_FILE_CREATE, 0, &file));
    CHECK_OK(epochstore_write_file(file, SPANS({0, 4, 0, 1}), 1, "data"));
    CHECK_OK(epochstore_rename_path(tree, "source", "target"));
    CHECK_OK(epochstore_get_path_status(tree, "target", &status));
    CHECK(status.size == 4);
    epochstore_handle marker;
    CHECK_OK(epochstore_open_file(tree, "marker.tmp", EPOCHSTORE_FILE_WRITE | EPOCHSTORE_FILE_CREATE, 0, &marker));
    CHECK_OK(epochstore_close(marker));
    CHECK_OK(epochstore_write_file(file, SPANS({4, 4, 0, 1}), 1, "more"));
    CHECK_OK(epochstore_rename_path(tree, "marker.tmp", "marker"));
    CHECK_OK(epochstore_get_path_status(tree, "target", &status));
    CHECK(status.size == 8);
    CHECK_OK(epochstore_remove_file(tree, "marker"));
    CHECK_OK(epochstore_close(file));
    CHECK_OK(epochstore_close(other_tree));
}

// It forks, so it must precede every other call of the library.
static void test_exit_without_close(void) {
    epochstore_handle tree, file;
    int child_status, is_child = fork() == 0;
    CHECK(is_child || (wait(&child_status) > 0 && child_status == 0));
    CHECK_OK(epochstore_open_file_system(NULL, "unclosed_files", NULL, EPOCHSTORE_CREATE, &tree));
    CHECK_OK(epochstore_open_file(tree, "file", EPOCHSTORE_FILE_WRITE | EPOCHSTORE_FILE_CREATE, 0, &file));
    if (is_child) exit(epochstore_write_file(file, SPANS({0, 4, 0, 1}), 1, "data"));
    char actual[4];
    CHECK_OK(epochstore_read_file(file, SPANS({0, sizeof actual, 0, 1}), 1, actual, NULL));
    CHECK(memcmp(actual, "data", sizeof actual) == 0);
    CHECK_OK(epochstore_close(file));
    CHECK_OK(epochstore_close(tree));
}

int main(void) {
    test_exit_without_close();
    epochstore_handle tree, file;
    CHECK_ERROR(epochstore_open_mounted_file_system(NULL, "0/files", &tree), INVALID_ARGUMENT, "does not belong");
    CHECK_OK(epochstore_open_file_system(NULL, "files", NULL, EPOCHSTORE_CREATE, &tree));
    CHECK_OK(epochstore_create_directories(tree, "/run/empty"));
    test_interleaved_writers(tree);
    test_rename_through_other_file_system(tree);

    CHECK_OK(epochstore_rename_path(tree, "run/shared", "run/final"));
    char listing[64] = "";
    CHECK_OK(epochstore_list_directory(tree, "run", append_entry, listing));
    CHECK(strcmp(listing, "empty/ final ") == 0);
    epochstore_path_status status;
    CHECK_OK(epochstore_get_path_status(tree, "run/final", &status));
    CHECK(status.kind == EPOCHSTORE_KIND_FILE && status.size == 10 && status.mode == 0644);
    CHECK_ERROR(epochstore_open_file(tree, "run/shared", 0, 0, &file), NOT_FOUND, "run/shared");
    CHECK_ERROR(epochstore_open_file(tree, "run/final", EPOCHSTORE_FILE_EXCLUSIVE, 0, &file), ALREADY_EXISTS, "final");
    CHECK_ERROR(epochstore_open_file(tree, "run/final", EPOCHSTORE_FILE_TRUNCATE, 0, &file), INVALID_ARGUMENT, "flags");
    CHECK_ERROR(epochstore_remove_directory(tree, "run"), INVALID_ARGUMENT, "not empty");

    CHECK_OK(epochstore_open_file(tree, "run/final", EPOCHSTORE_FILE_WRITE, 0, &file));
    CHECK_OK(epochstore_write_file(file, SPANS({0, 4, 0, 1}), 1, "lost"));
    CHECK_OK(epochstore_remove_file(tree, "run/final"));
    CHECK_ERROR(epochstore_close(file), NOT_FOUND, "has been removed");
    CHECK_OK(epochstore_close(tree));
    return 0;
}
