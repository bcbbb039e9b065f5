/* What Debian's build of LLVM's unwinder takes from glibc, and Android's C library lacks. It prints only before it aborts. */
void abort(void);
int *__errno(void);

int __fprintf_chk(void) { return 0; }
int __vfprintf_chk(void) { return 0; }
void __assert_fail(void) { abort(); }
int *__errno_location(void) { return __errno(); }
