// LD_PRELOAD library that injects disk faults and a wall clock offset into one replica.
// It maps $DISK_FAULT_DIRECTORY/<replica id>, whose layout is struct control; fault_harness.py writes it.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { WRITE = 1, SYNC = 2, RENAME = 4, UNLINK = 8, READ = 16 };
enum { NONE, HANG, FAIL_EIO, FAIL_ENOSPC, KILL, POWER_LOSS, DELAY, FAIL_SECTOR };
enum { SECTOR_BYTES = 512 };

struct control {
  int64_t clock_offset_s;
  int32_t action, operations, skip_count, delay_ms;
  char name_pattern[64];
  int64_t volume_bytes, other_file_bytes, sector_inode, sector_offset;
};

// The previous content of a range that was written but not yet synced.
struct undo_record {
  struct undo_record *next;
  ino_t inode;
  off_t offset, previous_size;
  ssize_t length;
  char path[512];
  char bytes[];
};

static volatile struct control *control;
static struct undo_record *undo_records;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static char data_marker[128];

__attribute__((constructor)) static void map_control_file(void) {
  static char arguments[65536];
  const char *directory = getenv("DISK_FAULT_DIRECTORY");
  int fd = open("/proc/self/cmdline", O_RDONLY);
  ssize_t length = read(fd, arguments, sizeof arguments - 1);
  close(fd);
  char *option = length > 0 ? memmem(arguments, length, "--config", 9) : NULL;
  if (!directory || !option) return;
  if (!memmem(arguments, length, "serve\0--config", 15) && !memmem(arguments, length, "\0backup", 8)) return;
  char *replica = strrchr(option + 9, '/') + 1, path[1024];
  *strrchr(replica, '.') = 0;
  snprintf(data_marker, sizeof data_marker, "/data/%s", replica);
  snprintf(path, sizeof path, "%s/%s", directory, replica);
  if ((fd = open(path, O_RDWR)) < 0) return;
  control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  close(fd);
  srandom(getpid());
}

static int resolve_data_path(int fd, char *path) {
  char link[64];
  if (!control) return 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  ssize_t length = readlink(link, path, 511);
  path[length < 0 ? 0 : length] = 0;
  return strstr(path, data_marker) != NULL;
}

// A rename or unlink that no directory fsync has followed. saved_path is a hard link to the replaced inode.
static struct directory_change {
  char source[512], target[512], saved_path[600];
} directory_changes[1024];
static int directory_change_count;

static void record_directory_change(const char *source, const char *target) {
  if (directory_change_count == 1024) return;
  struct directory_change *change = &directory_changes[directory_change_count++];
  strcpy(change->source, source);
  strcpy(change->target, target);
  sprintf(change->saved_path, "%s/saved-%d-%d", getenv("DISK_FAULT_DIRECTORY"), getpid(), directory_change_count);
  if (link(target, change->saved_path)) change->saved_path[0] = 0;
}

static void revert_directory_changes(int reverts_all) {
  while (directory_change_count) {
    struct directory_change *change = &directory_changes[--directory_change_count];
    if (!reverts_all && random() % 2) continue;
    if (change->source[0]) renameat(AT_FDCWD, change->target, AT_FDCWD, change->source);
    if (change->saved_path[0]) renameat2(AT_FDCWD, change->saved_path, AT_FDCWD, change->target, RENAME_NOREPLACE);
  }
}

// Reverts all unsynced sectors, or a random half of them, and kills the process.
static void emulate_power_loss(void) {
  pthread_mutex_lock(&mutex);
  int reverts_all = random() % 2;
  for (struct undo_record *record = undo_records; record; record = record->next) {
    struct stat status;
    int fd = open(record->path, O_RDWR);
    if (fd < 0) continue;
    if (fstat(fd, &status) == 0 && status.st_ino == record->inode) {
      for (off_t start = 0, end; start < record->length; start = end) {
        end = start + SECTOR_BYTES - (record->offset + start) % SECTOR_BYTES;
        if (end > record->length) end = record->length;
        if (reverts_all || random() % 2)
          syscall(SYS_pwrite64, fd, record->bytes + start, end - start, record->offset + start);
      }
      if (status.st_size > record->previous_size && (reverts_all || random() % 4 == 0))
        syscall(SYS_ftruncate, fd, record->previous_size);
    }
    close(fd);
  }
  revert_directory_changes(reverts_all);
  kill(getpid(), SIGKILL);
  for (;;) pause();
}

static int matches_rule(int operation, const char *path) {
  return control->action && (control->operations & operation) &&
         strstr(strrchr(path, '/'), (const char *)control->name_pattern);
}

// Returns -1 with errno set if the operation must fail.
static int apply_rule(int operation, const char *path) {
  if (!matches_rule(operation, path)) return 0;
  if (control->skip_count > 0) return __sync_fetch_and_sub(&control->skip_count, 1), 0;
  while (control->action == HANG && matches_rule(operation, path)) usleep(2000);
  if (!matches_rule(operation, path)) return 0;
  switch (control->action) {
    case FAIL_EIO: return errno = EIO, -1;
    case FAIL_ENOSPC: return errno = ENOSPC, -1;
    case KILL: kill(getpid(), SIGKILL); for (;;) pause();
    case POWER_LOSS: emulate_power_loss();
    case DELAY: usleep(1000 * control->delay_ms);
  }
  return 0;
}

ssize_t pwrite64(int fd, const void *buffer, size_t length, off_t offset) {
  char path[512];
  struct stat status;
  if (!resolve_data_path(fd, path)) return syscall(SYS_pwrite64, fd, buffer, length, offset);
  if (apply_rule(WRITE, path)) return -1;
  struct undo_record *record = calloc(1, sizeof *record + length);
  pthread_mutex_lock(&mutex);
  fstat(fd, &status);
  *record = (struct undo_record){undo_records, status.st_ino, offset, status.st_size, length};
  strcpy(record->path, path);
  syscall(SYS_pread64, fd, record->bytes, length, offset);
  undo_records = record;
  ssize_t result = syscall(SYS_pwrite64, fd, buffer, length, offset);
  pthread_mutex_unlock(&mutex);
  return result;
}

ssize_t pread64(int fd, void *buffer, size_t length, off_t offset) {
  char path[512];
  struct stat status;
  if (control && control->action == FAIL_SECTOR && resolve_data_path(fd, path) && matches_rule(READ, path) &&
      fstat(fd, &status) == 0 && status.st_ino == control->sector_inode &&
      // A negative sector_offset makes the whole file unreadable.
      (control->sector_offset < 0 ||
       (offset < control->sector_offset + SECTOR_BYTES && offset + (off_t)length > control->sector_offset))) {
    if (offset >= control->sector_offset) return errno = EIO, -1;
    length = control->sector_offset - offset;
  }
  if (control && control->action && (control->operations & READ) && resolve_data_path(fd, path) &&
      apply_rule(READ, path))
    return -1;
  return syscall(SYS_pread64, fd, buffer, length, offset);
}

static int sync_file(int call_number, int fd) {
  char path[512];
  struct stat status;
  if (resolve_data_path(fd, path)) {
    if (apply_rule(SYNC, path)) return -1;
    fstat(fd, &status);
    pthread_mutex_lock(&mutex);
    while (S_ISDIR(status.st_mode) && directory_change_count)
      unlinkat(AT_FDCWD, directory_changes[--directory_change_count].saved_path, 0);
    for (struct undo_record **link = &undo_records, *record; (record = *link);) {
      if (record->inode == status.st_ino) *link = record->next, free(record);
      else link = &record->next;
    }
    pthread_mutex_unlock(&mutex);
  }
  return syscall(call_number, fd);
}

int fsync(int fd) { return sync_file(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_file(SYS_fdatasync, fd); }

int rename(const char *source, const char *target) {
  if (control && strstr(source, data_marker) && apply_rule(RENAME, source)) return -1;
  pthread_mutex_lock(&mutex);
  if (control && strstr(source, data_marker)) record_directory_change(source, target);
  int result = renameat(AT_FDCWD, source, AT_FDCWD, target);
  pthread_mutex_unlock(&mutex);
  return result;
}

int unlink(const char *path) {
  if (control && strstr(path, data_marker) && apply_rule(UNLINK, path)) return -1;
  pthread_mutex_lock(&mutex);
  if (control && strstr(path, data_marker)) record_directory_change("", path);
  int result = unlinkat(AT_FDCWD, path, 0);
  pthread_mutex_unlock(&mutex);
  return result;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*read_clock)(clockid_t, struct timespec *);
  if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  int result = read_clock(clock, time);
  if (control && clock == CLOCK_REALTIME) time->tv_sec += control->clock_offset_s;
  return result;
}

int statvfs64(const char *path, struct statvfs64 *volume) {
  int (*read_volume)(const char *, struct statvfs64 *) = dlsym(RTLD_NEXT, "statvfs64");
  int result = read_volume(path, volume);
  if (result || !control || !control->volume_bytes || !strstr(path, data_marker)) return result;
  int64_t used_bytes = control->other_file_bytes;
  struct stat status;
  DIR *directory = opendir(path);
  for (struct dirent *entry; directory && (entry = readdir(directory));)
    if (fstatat(dirfd(directory), entry->d_name, &status, 0) == 0) used_bytes += status.st_size;
  if (directory) closedir(directory);
  volume->f_blocks = control->volume_bytes / volume->f_frsize;
  volume->f_bfree = volume->f_bavail = (control->volume_bytes - used_bytes) / volume->f_frsize;
  return 0;
}
