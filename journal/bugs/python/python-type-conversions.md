# Four implicit conversions changed or refused values

**Found** by a model, in a test.

| case | cause | fix |
|---|---|---|
| `export_turns_missing_enum_into_true` | A large compressed export converted the values to h5py's type, which is Boolean for an enum of FALSE and TRUE. | It uses the enum's base type. |
| `xarray_run_turns_dates_into_integers` | Steps with `datetime64[ns]` and with cftime stack as objects, and NumPy converts nanoseconds to integers. | The elements stay `datetime64` scalars. |
| `fsspec_refuses_scalar_buffer` | PyO3 refuses a buffer without dimensions. | Such a buffer is viewed as bytes. |
| `export_refuses_big_endian_complex` | A complex dataset becomes a compound, for which NetCDF refuses a byte order. | Only plain numbers get one. |

None has a cost.
