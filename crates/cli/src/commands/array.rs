//! `array`: listing and deletion.

use std::io::{self, Write};

use anyhow::Result;
use epochstore_client::{Array, Error, ReadPosition};
use futures::{StreamExt, TryStreamExt, stream};

use crate::context::Context;
use crate::output::{print_line, print_table};
use crate::values::{ArrayPath, PositionArguments, is_byte_array};

/// Each size is a query to every group of the array.
const SIZE_QUERY_CONCURRENCY_MAX: usize = 16;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List a container's arrays. The shape of a byte array is its size
    List {
        /// The container
        container: String,
        /// List only names that start with this
        #[arg(long, default_value = "")]
        prefix: String,
        #[command(flatten)]
        position: PositionArguments,
    },
    /// Delete an array, and print the epoch. Snapshots keep their versions of it
    Delete {
        /// The array
        #[arg(value_name = "CONTAINER/ARRAY")]
        path: ArrayPath,
    },
}

pub async fn run_command(context: &Context, command: Command) -> Result<()> {
    match command {
        Command::List { container, prefix, position } => {
            let (container, position) = (context.open_container(&container).await?, position.into());
            let arrays = container.list_arrays(&prefix, &position).await?.value;
            let rows = stream::iter(&arrays).map(|array| describe_array(array, &position));
            let rows: Vec<_> = rows.buffered(SIZE_QUERY_CONCURRENCY_MAX).try_collect().await?;
            if matches!(position, ReadPosition::Latest) {
                let replacements = container.list_unfinished_replacements().await?;
                for name in replacements.iter().map(|entry| entry.get_name()).filter(|name| name.starts_with(&prefix)) {
                    writeln!(io::stderr(), "note: a put of {name:?} is unfinished, and its data takes space")?;
                }
            }
            print_table(["NAME", "SHAPE", "ELEMENT_BYTES"], rows.into_iter().flatten().collect())
        }
        Command::Delete { path } => {
            let container = context.open_container(&path.container).await?;
            container.delete_abandoned_replacements(&path.array).await?;
            container.open_array(&path.array, &ReadPosition::Latest).await?;
            context.confirm_action(&format!("Delete array {:?} of container {:?}", path.array, path.container))?;
            print_line(container.delete_array(&path.array).await?)
        }
    }
}

/// Returns `None` if `array` has been deleted since the listing. Its size is not read at the listing's epoch, which can
/// precede acknowledged writes in other groups.
async fn describe_array(array: &Array, position: &ReadPosition) -> Result<Option<[String; 3]>> {
    let definition = array.get_definition();
    let shape = match is_byte_array(array) {
        true => match array.get_size(position).await {
            Err(Error::NotFound(_)) if *position == ReadPosition::Latest => return Ok(None),
            result => result?.value.to_string(),
        },
        false => definition.get_shape().iter().map(u64::to_string).collect::<Vec<_>>().join("x"),
    };
    Ok(Some([array.get_name().to_owned(), shape, definition.get_element_bytes().to_string()]))
}
