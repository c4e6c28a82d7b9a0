use super::*;

/// One of two parts of a cut, from a machine that has read the cut of epoch 10.
fn part(view: u64, epoch: u64, number: u16) -> Part {
    Part {
        cut: CutName { view, epoch },
        number,
        count: 2,
        accepted: 10,
        record: format!("r{epoch}.{number}").into(),
        attachment: vec![format!("a{epoch}.{number}").into()],
        ..Part::default()
    }
}

fn epochs(assembly: &mut Assembly) -> Vec<u64> {
    std::iter::from_fn(|| assembly.next_whole(assembly.view)).map(|it| it.cut.epoch).collect()
}

fn with_both_parts_of(epochs: impl Iterator<Item = u64>) -> Assembly {
    let mut assembly = Assembly::new(1000);
    for (epoch, number) in epochs.flat_map(|epoch| [(epoch, 0), (epoch, 1)]) {
        assert_eq!(assembly.put(part(1, epoch, number)), Receipt::Taken);
    }
    assembly
}

#[test]
fn a_cut_is_its_parts_in_their_order_however_they_arrive() {
    let mut assembly = Assembly::new(1000);
    for _ in 0..2 {
        assembly.put(Part { is_work: true, ..part(1, 11, 1) });
        assert_eq!(assembly.next_whole(1), None);
    }
    assert!(!assembly.is_between_cuts());
    assembly.put(part(1, 11, 0));
    let whole = assembly.next_whole(1).unwrap();
    assert!(assembly.is_between_cuts());
    let checksum = crc_fast::crc32_iso_hdlc(b"r11.0r11.1").to_le_bytes();
    assert_eq!(whole.record, [&b"r11.0r11.1"[..], &checksum].concat());
    assert_eq!((whole.attachment.concat(), whole.is_work), (b"a11.0a11.1".to_vec(), true));
    assembly.put(part(1, 11, 0));
    assert_eq!(assembly.next_whole(1), None, "a repeated part appends nothing");
}

#[test]
fn a_cut_names_the_copy_of_the_part_that_it_has_and_only_once() {
    let (mut assembly, copied) = (Assembly::new(1000), |name| Copied { name, replicas: 1 });
    assembly.put(Part { copied: Some(copied(1)), ..part(1, 11, 1) });
    assembly.put(Part { copied: Some(copied(2)), ..part(1, 11, 1) });
    assembly.put(part(1, 11, 0));
    let whole = assembly.next_whole(1).unwrap();
    assert_eq!(whole.spans, [(5..10, copied(1))]);
    assembly.append_failed(whole.cut);
    assert_eq!(assembly.next_whole(1).unwrap().spans, []);
}

#[test]
fn a_complete_cut_waits_for_earlier_ones_and_their_sender_is_told() {
    let mut assembly = Assembly::new(1000);
    let receipts = [(11, 0), (12, 0), (12, 1)].map(|(e, n)| assembly.put(part(1, e, n)));
    assert_eq!(receipts, [Receipt::Taken, Receipt::Taken, Receipt::SendAgain]);
    assert_eq!(epochs(&mut assembly), []);
    assembly.put(part(1, 11, 1));
    assert_eq!(epochs(&mut assembly), [11, 12]);
}

#[test]
fn a_new_leader_waits_for_no_cut_that_any_machine_has_read() {
    let mut assembly = Assembly::new(1000);
    assembly.put(part(1, 11, 0));
    assembly.put(part(1, 12, 0));
    assert_eq!(assembly.put(Part { accepted: 11, ..part(1, 12, 1) }), Receipt::Taken);
    assert_eq!(epochs(&mut assembly), [12]);
    assert_eq!(assembly.bytes, 2 * part(1, 12, 0).bytes());
}

#[test]
fn after_a_failure_all_later_cuts_come_again_but_what_is_behind_them_does_not() {
    let mut assembly = with_both_parts_of(11..=12);
    assembly.put(Part { behind: Some("view".into()), ..part(1, 13, 0) });
    assembly.put(part(1, 13, 1));
    let mut rest =
        || Vec::from_iter(std::iter::from_fn(|| assembly.next_whole(1)).map(|it| it.behind));
    assert_eq!(rest(), [None, None, Some("view".into())]);
    assembly.append_failed(CutName { view: 1, epoch: 12 });
    let again = [(); 3].map(|()| assembly.next_whole(1).map(|it| (it.cut.epoch, it.behind)));
    assert_eq!(again, [Some((12, None)), Some((13, None)), None]);
}

#[test]
fn parts_of_different_views_never_meet() {
    let mut assembly = Assembly::new(1000);
    assembly.put(part(1, 11, 0));
    assembly.put(part(2, 11, 1));
    assembly.put(part(1, 11, 0));
    assembly.refuse(CutName { view: 1, epoch: 11 });
    assert_eq!(epochs(&mut assembly), []);
    assembly.put(part(2, 11, 0));
    assert_eq!(assembly.next_whole(2).unwrap().cut, CutName { view: 2, epoch: 11 });
    assembly.append_failed(CutName { view: 1, epoch: 11 });
    assert_eq!(epochs(&mut assembly), []);
}

#[test]
fn a_refusal_ends_only_its_own_view() {
    let mut assembly = with_both_parts_of(11..=11);
    assembly.put(part(1, 12, 0));
    let large = Part { attachment: vec![vec![0; 990].into()], ..part(1, 12, 1) };
    assert_eq!(assembly.put(large), Receipt::Refused);
    assert_eq!(epochs(&mut assembly), [11]);
    assert_eq!(assembly.put(part(1, 13, 0)), Receipt::Refused);
    assert_eq!(assembly.put(part(2, 11, 0)), Receipt::Taken);
    assert_eq!(assembly.put(part(2, 11, 2)), Receipt::Refused, "there are only two parts");
}

#[test]
fn memory_is_bounded_but_the_oldest_cut_can_always_be_completed() {
    let mut assembly = Assembly::new(1000);
    for epoch in 11..100 {
        assembly.put(Part { attachment: vec![vec![0; 900].into()], ..part(1, epoch, 0) });
    }
    assert!(assembly.bytes < (HELD_CUTS + 1) * 1000);
    assert_eq!(assembly.put(part(1, 11, 1)), Receipt::Taken);
    assert_eq!(epochs(&mut assembly), [11]);
}
