//! Puts, gets, attributes and fill values.

use super::*;

#[tokio::test]
async fn stepped_puts_and_gets_match_a_model() {
    const SHAPE: [u64; 3] = [9, 14, 23];
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let mut rng = StdRng::seed_from_u64(1);
    let mut draw_hyperslab = || {
        let step = SHAPE.map(|_| [1, 1, 2, 5][rng.random_range(0..4)]);
        let start = SHAPE.map(|length| rng.random_range(0..length));
        let count = [0, 1, 2].map(|index| rng.random_range(0..=(SHAPE[index] - start[index]).div_ceil(step[index])));
        let mut offsets = vec![0];
        for index in 0..3 {
            let coordinates = (0..count[index]).map(|position| start[index] + position * step[index]);
            offsets =
                offsets.iter().flat_map(|outer| coordinates.clone().map(move |x| outer * SHAPE[index] + x)).collect();
        }
        (Hyperslab { start: start[..].into(), count: count[..].into(), step: step[..].into() }, offsets)
    };

    let checkpoint = run.begin_checkpoint(1, Latest).await.unwrap();
    let definition = VariableDefinition {
        fill_value: Some(vec![7, 8]),
        chunk_shape: Some(vec![4, 5, 8]),
        ..VariableDefinition::new(DataType::Int16, &SHAPE)
    };
    let variable = checkpoint.define_variable("t", definition).await.unwrap();
    let mut model = vec![None; SHAPE.iter().product::<u64>() as usize];
    for seed in 0..60 {
        let (hyperslab, offsets) = draw_hyperslab();
        let bytes = generate_bytes(seed, offsets.len() * 2);
        offsets
            .iter()
            .zip(bytes.as_chunks::<2>().0)
            .for_each(|(&offset, element)| model[offset as usize] = Some(*element));
        variable.put(&hyperslab, &bytes, &Dense).await.unwrap();
    }
    checkpoint.commit().await.unwrap();

    let variable = run.open_checkpoint(Latest).await.unwrap().open_variable("t").await.unwrap();
    for _ in 0..60 {
        let (hyperslab, offsets) = draw_hyperslab();
        let expected: Vec<u8> = offsets.iter().flat_map(|&offset| model[offset as usize].unwrap_or([7, 8])).collect();
        let mut actual = vec![0; expected.len()];
        variable.get(&hyperslab, &mut actual, &Dense).await.unwrap();
        assert_eq!(actual, expected, "{hyperslab:?}");
    }
    let unwritten_count = model.iter().filter(|element| element.is_none()).count() as u64;
    assert_eq!(variable.check_coverage().await.unwrap().unwritten_count, unwritten_count);
}

#[tokio::test]
async fn halos_scalars_strings_and_attributes_round_trip() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let checkpoint = begin_with_writers(&run, -7, 2).await;
    let rank = attach_rank(&cluster, &checkpoint).await;
    let define =
        async |name, data_type, shape| rank.define_variable(name, VariableDefinition::new(data_type, shape)).await;
    let square = Hyperslab::from(Selection::new(&[0, 0], &[2, 2]));
    let scalar = Hyperslab::from(Selection::new(&[], &[]));
    let interior = Interior { shape: vec![3, 4], start: vec![1, 1] };
    define("field", DataType::UInt8, &[2, 2])
        .await
        .unwrap()
        .put(&square, &Vec::from_iter(0..12), &interior)
        .await
        .unwrap();
    define("time", DataType::Float64, &[]).await.unwrap().put(&scalar, &1.5f64.to_le_bytes(), &Dense).await.unwrap();
    define("empty", DataType::Bool, &[0, 3]).await.unwrap();
    let labels = define("labels", DataType::String, &[3]).await.unwrap();
    labels.put_strings(&Selection::from(1..3).into(), &["", "größer"]).await.unwrap();
    let conflict = rank.define_variable("field", VariableDefinition::new(DataType::Int8, &[2, 2])).await;
    assert!(matches!(conflict, Err(Error::AlreadyExists(_))));
    let attribute = |text: &str| Attribute {
        variable: Some("time".into()),
        name: "units".into(),
        value: AttributeValue::Text(text.into()),
    };
    rank.set_attributes(&[attribute("s")]).await.unwrap();
    checkpoint.set_attributes(&[attribute("s")]).await.unwrap();
    assert!(matches!(checkpoint.set_attributes(&[attribute("h")]).await, Err(Error::AlreadyExists(_))));
    rank.close().await.unwrap();
    checkpoint.commit().await.unwrap();

    let reader = run.open_checkpoint(Step(-7)).await.unwrap();
    let variables = reader.list_variables().await.unwrap();
    assert_eq!(
        Vec::from_iter(variables.iter().map(|variable| variable.get_name())),
        ["field", "time", "empty", "labels"]
    );
    let (mut transposed, mut time) = ([0; 4], [0; 8]);
    variables[0].get(&square, &mut transposed, &Strided { offset: 0, strides: vec![1, 2] }).await.unwrap();
    variables[1].get(&scalar, &mut time, &Dense).await.unwrap();
    assert_eq!((transposed, f64::from_le_bytes(time)), ([5, 9, 6, 10], 1.5));
    assert_eq!(variables[3].get_strings(&Selection::from(0..3).into()).await.unwrap(), ["", "", "größer"]);
    assert_eq!(reader.list_attributes().await.unwrap(), [attribute("s")]);

    let shell = Shell(cluster.get_directory());
    let description = shell.get_text("checkpoint describe storm --step -7");
    assert!(
        description.contains("float64") && description.contains("(0, 3)") && description.contains("\"s\""),
        "{description}"
    );
    assert!(!shell.run_with_input("checkpoint coverage storm", &[]).status.success());
    shell.assert_failure("checkpoint describe storm --step 8", "no complete checkpoint with step=8");
}

#[tokio::test]
async fn puts_and_coverage_span_more_chunks_than_one_request_allows() {
    const WRITTEN_COUNT: u64 = 70_000;
    const ELEMENT_COUNT: u64 = (1 << 20) + 5;
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let checkpoint = run.begin_checkpoint(1, Latest).await.unwrap();
    let definition =
        VariableDefinition { chunk_shape: Some(vec![1]), ..VariableDefinition::new(DataType::UInt8, &[ELEMENT_COUNT]) };
    let (bytes, written) = (generate_bytes(1, WRITTEN_COUNT as usize), Selection::from(3..3 + WRITTEN_COUNT));
    let variable = checkpoint.define_variable("v", definition).await.unwrap();
    variable.put_zero_copy(&written.clone().into(), bytes.clone().into(), &Dense).await.unwrap();
    checkpoint.commit().await.unwrap();
    let variable = run.open_checkpoint(Latest).await.unwrap().open_variable("v").await.unwrap();
    assert_eq!(variable.check_coverage().await.unwrap().unwritten_count, ELEMENT_COUNT - WRITTEN_COUNT);
    let mut actual = vec![0; bytes.len()];
    variable.get(&written.into(), &mut actual, &Dense).await.unwrap();
    assert!(actual == bytes);
}

#[test]
fn block_benchmark_verifies_a_restart_on_another_decomposition() {
    let cluster = start_cluster(5);
    let arguments = "--bytes 16MiB --ranks 12 --restart-ranks 70 --processes 2 --chunk-size 2MiB";
    let report = Shell(cluster.get_directory()).get_text(&format!("bench blocks {arguments}"));
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["verified_bytes"], 161 * 161 * 161 * 4);
}

#[test]
fn rollback_undoes_what_diff_lists() {
    let cluster = start_cluster(5);
    let shell = Shell(cluster.get_directory());
    shell.put_bytes("storm/log", b"first");
    shell.get_text("snapshot create storm before");
    shell.put_bytes("storm/log --offset 2", b"xx");
    assert!(shell.get_text("snapshot diff storm before").ends_with("written  log   [2..4]\n"));
    shell.get_text("snapshot rollback storm before");
    assert_eq!(shell.get_text("get storm/log"), "first");
}

#[tokio::test]
async fn fill_value_attribute_declares_the_fill_value_in_the_type_of_the_variable() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let build_attribute = |variable: &str, data_type, bytes: &[u8]| Attribute {
        variable: Some(variable.into()),
        name: "_FillValue".into(),
        value: AttributeValue::Array { data_type, shape: vec![], bytes: bytes.into() },
    };
    let checkpoint = begin_with_writers(&run, 1, 2).await;
    let rank = attach_rank(&cluster, &checkpoint).await;
    let set_fill = async |variable, value: i64| {
        rank.set_attributes(&[build_attribute(variable, DataType::Int64, &value.to_le_bytes())]).await
    };
    assert_error(set_fill("row", 7).await, "is not defined");
    let row = checkpoint.define_variable("row", VariableDefinition::new(DataType::UInt8, &[4])).await.unwrap();
    put_element(&row, 0, 1).await.unwrap();
    assert_error(set_fill("row", 256).await, "_FillValue=256");
    set_fill("row", 7).await.unwrap();
    rank.flush().await.unwrap();
    assert_eq!(row.load_fill_value().await, Ok(Some(vec![7])));
    define_row(&checkpoint, "declared", false).await;
    assert_error(set_fill("declared", 7).await, "differs from its fill_value=9");
    set_fill("declared", FILL.into()).await.unwrap();
    rank.close().await.unwrap();
    checkpoint.commit().await.unwrap();

    let reader = run.open_checkpoint(Latest).await.unwrap();
    assert_eq!(get_row(&reader, "row").await, [1, 7, 7, 7]);
    assert_eq!(reader.list_variables().await.unwrap()[0].get_definition().fill_value, Some(vec![7]));
    assert_eq!(reader.list_attributes().await.unwrap()[0], build_attribute("row", DataType::UInt8, &[7]));
}
