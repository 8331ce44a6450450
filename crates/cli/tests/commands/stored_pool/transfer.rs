//! Checkpoints of earlier formats survive an export, an import and a copy.

use epochstore_client::Container;
use epochstore_dataset::{CheckpointReader, CheckpointSelector, Run};

use crate::common::transfer::transfer_checkpoints;

pub async fn verify_transfers(container: Container) {
    let source = Run::new(container);
    let originals = source.list_checkpoints_with_sizes().await.unwrap();
    let destination =
        transfer_checkpoints(&source, &Vec::from_iter(originals.iter().map(|info| info.id))).await.unwrap();
    assert!(!originals.is_empty());
    assert_equal_checkpoints(&source, &destination).await;
}

pub async fn assert_equal_checkpoints(source: &Run, destination: &Run) {
    let originals = source.list_checkpoints_with_sizes().await.unwrap();
    let copies = destination.list_checkpoints_with_sizes().await.unwrap();
    assert!(originals.len() == copies.len(), "{originals:?} became {copies:?}");
    for (original, copy) in originals.iter().zip(&copies) {
        assert_eq!(
            (original.step, original.is_pinned, original.size_bytes),
            (copy.step, copy.is_pinned, copy.size_bytes)
        );
        assert_eq!(source.load_begin_time(original).await, destination.load_begin_time(copy).await);
        let original = source.open_checkpoint(CheckpointSelector::Id(original.id)).await.unwrap();
        let copy = destination.open_checkpoint(CheckpointSelector::Id(copy.id)).await.unwrap();
        assert_eq!(original.find_differences(&copy, &[], |_, _| ()).await.unwrap(), []);
        assert_eq!(original.list_attributes().await, copy.list_attributes().await);
        assert_eq!(list_names(&original).await, list_names(&copy).await);
        tokio::join!(original.close(), copy.close());
    }
}

async fn list_names(checkpoint: &CheckpointReader) -> Vec<String> {
    checkpoint.list_variables().await.unwrap().iter().map(|variable| variable.get_name().to_owned()).collect()
}
