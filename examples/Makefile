# Builds the MPI examples against an installed library: see docs/use/c-and-fortran.md.
# To build elsewhere, run `make -f path/to/examples/Makefile` in the output directory.

MPICC ?= mpicc
MPIFC ?= mpifort
CFLAGS ?= -O2 -Wall -Wextra
FFLAGS ?= -O2 -Wall

ifneq ($(MAKECMDGOALS),clean)
ifneq ($(shell pkg-config --exists epochstore && echo found),found)
$(error pkg-config cannot find epochstore; run scripts/install-native and set PKG_CONFIG_PATH)
endif
VPATH := $(dir $(lastword $(MAKEFILE_LIST))) $(shell pkg-config --variable=sourcedir epochstore)
CPPFLAGS += $(shell pkg-config --cflags epochstore)
LDLIBS += $(shell pkg-config --libs epochstore) -Wl,-rpath,$(shell pkg-config --variable=libdir epochstore)
endif

all: stencil diffusion

stencil: stencil.f90 epochstore.o epochstore_mpi_module.o epochstore_mpi.o
	$(MPIFC) $(FFLAGS) $(LDFLAGS) $^ $(LDLIBS) -o $@

diffusion: diffusion.c epochstore_mpi.o
	$(MPICC) $(CPPFLAGS) $(CFLAGS) $(LDFLAGS) $^ $(LDLIBS) -o $@

epochstore.o: epochstore.F90
	$(MPIFC) $(FFLAGS) -c $< -o $@

epochstore_mpi_module.o: epochstore_mpi.f90 epochstore.o
	$(MPIFC) $(FFLAGS) -c $< -o $@

epochstore_mpi.o: epochstore_mpi.c
	$(MPICC) $(CPPFLAGS) $(CFLAGS) -c $< -o $@

clean:
	rm -f stencil diffusion *.o *.mod

.PHONY: all clean
