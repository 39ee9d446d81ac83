//! Inventories and address maps, as spreadsheets save them.

use ceview_policy::{
    read_address_map, read_inventory, write_address_map, write_inventory, write_table,
};

const CLEAN: &str = "name,address,tags,user\ndb,10.0.0.1,tag:a tag:b,\nlaptop,10.0.0.2,,a@x\n";

#[test]
fn spreadsheet_variants_equal_the_clean_file() {
    let variants = [
        format!("\u{feff}{}", CLEAN.replace('\n', "\r\n")),
        CLEAN.replace('\n', "\r"),
        format!("sep=;\n{}", CLEAN.replace(',', ";")),
        CLEAN.replace(',', "\t"),
        CLEAN.replace(',', " , "),
        CLEAN.to_uppercase(),
        CLEAN.replace('\n', ",,\n,,,\n\n"),
        format!("Fleet inventory,,,\nname\n\n{CLEAN}"),
        CLEAN.replace("tag:a tag:b", "\"b, a;\nb\""),
        CLEAN.replace("laptop", "name,address,tags,user\nlaptop"),
        CLEAN.replace("tag:b,", "tag:b").replace(".1,", ".1/32,"),
        "User,Town,Tags,IP Address,Hostname\n,x,a b,10.0.0.1,db\na@x,y,,10.0.0.2,laptop".into(),
    ];
    for text in variants {
        assert_eq!(read_inventory(&text), Ok(read_inventory(CLEAN).unwrap()), "text={text:?}");
    }
}

#[test]
fn errors_name_the_line_and_the_value() {
    let test_cases = [
        ("laptop", "DB", "line 3: db is also on line 2"),
        (".2", ".1", "line 3: 10.0.0.1 is also on line 2"),
        ("laptop", "\n\nmy laptop", "line 5: invalid node name \"my laptop\""),
        ("laptop", "=1+1", "line 3: invalid node name \"=1+1\""),
        ("10.0.0.2", "10.0.0.02", "line 3: invalid address \"10.0.0.02\""),
        ("user\n", "note\nx,,,\"open\n", "line 2: a quoted cell includes the next rows"),
        ("a@x", "a", "line 3: invalid user \"a\""),
        ("tag:a tag:b,", "a,b,c", "line 2: cell \"c\" is beyond the header's 4 columns"),
        ("address", "adress", "line 1: unknown column \"adress\": did you mean \"address\"?"),
        ("tags", "roles", "line 1: missing column \"tags\""),
        ("user\n", "user,IP\n", "line 1: columns \"address\" and \"IP\" both mean \"address\""),
        (CLEAN, "", "line 1: missing column \"name\""),
    ];
    for (original, replacement, expected) in test_cases {
        for line_ending in ["\n", "\r\n", "\r"] {
            let text = CLEAN.replace(original, replacement).replace('\n', line_ending);
            let error = read_inventory(&text).unwrap_err().to_string();
            assert!(error.starts_with(expected), "text={text:?}: {error}");
        }
    }
}

#[test]
fn stray_quotes_drop_no_row_or_cell() {
    for (text, line) in [
        ("name,tags,note\na,x,\"Dock 4\nb,x,\nc,x,19\" rack\nd,x,\n", 2),
        ("name,tags,note\na,x,\"Dock 4\nb,x,rack of 19\"\n", 2),
        ("note,name,tags\n\"Dock 4,a,x\n19\",b,x\n", 2),
        ("name,tags,note\na,x,Dock 4\nb,x,\"\nc,x,\"\n", 3),
        ("name,tags,\"note\na,x,19\" rack\nb,x,\n", 1),
        ("name,tags,note\na,\"x,y\",\"spare\nb,x,\nc,x,screen 7\"\n", 2),
        ("name,tags,note,owner\na,x,\"spare\nb,x,screen 7\"\n", 2),
        ("name,town,tags,note\na,\"Hamburg, DE\",x,\"\nb,Bremen,x,\"\n", 2),
        ("name,tags,note\na,x,\"spare\nb,x,y\nc, x,screen 7\"\nd,x,y\n", 2),
        ("name,tags,note\na,x,\"spare\nb,x,y\nc_3,x,screen 7\"\nd,x,y\n", 2),
        ("name,tags,note\na,x,\"spare\nb,x,y\nend of list\"\n", 2),
        ("name,tags,note\na,x,\"spare\nb_2,x,screen 7\"\n", 2),
        ("name,tags,note\na,x,\"spare\nb, x, screen 7\"\n", 2),
        ("name,note,tags\na,\"spare,x\nb, screen 7\",x\n", 2),
        ("note,name,tags\n\"Dock 4,a_1,x\n19\",b,x\n", 2),
        ("size,name,tags,note,town,room\n7,a,x,\"spare\n19\",b,x\n", 2),
        ("name,note,tags\na,\"Dock 4,x", 2),
        ("name,note,tags,size\na,\"Dock 4,x,19\" rack\n", 2),
    ] {
        assert_eq!(read_inventory(text).map_err(|error| error.line), Err(line), "text={text:?}");
    }
    let address = "name,town,tags\na,\"Dock 4, Hall B\nHamburg, Germany\",x\n";
    assert_eq!(read_inventory(address), read_inventory("name,tags\na,x"));
    for note in ["19\" rack", "\"Big\" rack", "\"19\"\" rack\"", "\"Dock 4\nask Ada, Bo or Cy\""] {
        for text in [format!("name,tags,note\na,x,{note}\n"), format!("note,name,tags\n{note},a,x")]
        {
            assert_eq!(read_inventory(&text), read_inventory("name,tags\na,x"), "text={text:?}");
        }
    }
}

#[test]
fn wrapped_headings_and_postal_addresses_are_accepted() {
    // A line that is also a valid name gets a warning.
    for (text, warning_count) in [
        ("\"Asset\nnumber\",name,tags\n1,a,x\n", 0),
        ("\"Asset\r\nnumber\",name,tags\r\n1,a,x\r\n", 0),
        ("name,tags,\"Asset\nnumber\"\r\na,x,1\r\n", 0),
        ("name,tags,\"Asset\nnumber\"\na,x,1\n", 1),
        ("name, tags, town\na,x,\"Dock 4\nHamburg, Germany\"\n", 0),
        ("name,tags,town\na,x,\"Dock 4\nHamburg\nGermany\"\n", 1),
    ] {
        let mut inventory = read_inventory(text).unwrap();
        assert_eq!(inventory.warnings.drain(..).count(), warning_count, "text={text:?}");
        assert_eq!(Ok(inventory), read_inventory("name,tags\na,x"), "text={text:?}");
    }
}

#[test]
fn address_and_user_columns_are_optional() {
    let inventory = read_inventory("name,tags\ndb,a\n").unwrap();
    assert_eq!((inventory.rows[0].address, inventory.has_user_column), (None, false));
}

#[test]
fn exports_can_be_read_back() {
    assert_eq!(write_inventory(read_inventory(CLEAN).unwrap().list_subjects()), CLEAN);
    let example = include_str!("../../../examples/address-map.csv");
    let addresses = read_address_map(example).unwrap();
    let old_addresses = [[10, 10, 0, 10].into(), [10, 10, 0, 11].into()];
    let moves = addresses.iter().zip(old_addresses).map(|((name, &new), old)| (&**name, old, new));
    assert_eq!(write_address_map(moves), example);
}

#[test]
fn address_map_refuses_two_owners_of_one_address() {
    let error = read_address_map("name,New Address\na,10.0.0.1\nb,10.0.0.1\n").unwrap_err();
    assert_eq!(error.line, 3);
}

#[test]
fn address_map_without_rows_is_refused() {
    assert!(read_address_map("name,new_address\n,\n").unwrap_err().message.contains("no rows"));
}

#[test]
fn exported_cells_are_never_formulas() {
    let rows = ["=1+1", " @SUM(A1)", "-2", "+2", "\tx", "a,=b"].map(|cell| [cell.to_owned()]);
    assert_eq!(write_table(["c"], rows), "c\n'=1+1\n' @SUM(A1)\n'-2\n'+2\n'\tx\n\"a,=b\"\n");
}

#[test]
fn stray_quotes_drop_no_row_without_a_delimiter() {
    for rows in ["a,x,\"spare\nb\"\n", "a,x,\"spare\nb\nend of list\"", "A,x,\"spare\n B \"\nC,x\n"]
    {
        for line_ending in ["\n", "\r\n", "\r"] {
            let text = format!("name,tags,note\n{rows}").replace('\n', line_ending);
            let error = read_inventory(&text).expect_err("row b was dropped");
            assert!(error.line == 2 && error.message.contains("only a name"), "{text:?}: {error}");
        }
    }
    let appended = "name,tags,note\r\nz,x,\r\na,x,\"spare\nb\"\nc,x,\n";
    assert_eq!(read_inventory(appended).map_err(|error| error.line), Err(3));
    let spreadsheet = "name,tags,note\r\na,x,\"spare\nb\"\r\n";
    assert_eq!(read_inventory(spreadsheet), read_inventory("name,tags\na,x"));
}

#[test]
fn no_row_is_dropped_above_a_header_or_misread_below_another() {
    for (text, expected_line) in [
        ("db,10.0.0.1,a\ngate,10.0.0.2,a\nname,address,tags\nscan,10.0.0.3,a\n", 1),
        ("Fleet inventory\n\ndb,a\nname,tags\nscan,a\n", 3),
        ("name,tags\nnorth,a\nname,address,tags\nsouth,10.0.0.1,a\n", 1),
        ("name,tags\nnorth,a\ntags,name\na,south\n", 3),
    ] {
        assert_eq!(read_inventory(text).map_err(|it| it.line), Err(expected_line), "text={text:?}");
    }
    let sorted_map = "db,100.64.0.1\nname,new_address\nscan,100.64.0.2\n";
    assert_eq!(read_address_map(sorted_map).unwrap_err().line, 1);
    for text in [
        format!("db,2027-01-09\nExported by:,Ada\n{CLEAN}"),
        CLEAN.replace("laptop", "\u{feff}Name,Address,Tags,User\nlaptop"),
    ] {
        assert_eq!(read_inventory(&text), read_inventory(CLEAN), "text={text:?}");
    }
}

#[test]
fn a_repeated_header_may_differ_in_trailing_delimiters() {
    for (first, second) in [("", ",,"), (",, ", ""), (",", ",,,")] {
        let text = CLEAN.replace("user\n", &format!("user{first}\n"));
        let text = text.replace("laptop", &format!("name,address,tags,user{second}\nlaptop"));
        assert_eq!(read_inventory(&text), read_inventory(CLEAN), "text={text:?}");
    }
}

#[test]
fn a_name_alone_above_the_header_is_refused() {
    for text in [
        "db\nname,tags\nscan,a\n",
        "db,,\nname,address,tags\nscan,,a\n",
        ",db\ntags,name\na,scan\n",
        "Dock\nname,tags\nScan,a\n",
    ] {
        assert_eq!(read_inventory(text).map_err(|it| it.line), Err(1), "text={text:?}");
    }
}

#[test]
fn a_title_that_is_a_valid_name_is_skipped_with_a_warning() {
    for title in ["Inventory", "Sheet1,,,", "2027-01-09"] {
        let inventory = read_inventory(&format!("{title}\n{CLEAN}")).unwrap();
        assert_eq!(inventory.rows, read_inventory(CLEAN).unwrap().rows);
        assert_eq!(
            Vec::from_iter(inventory.warnings.iter().map(|it| it.line)),
            [1],
            "title={title}"
        );
    }
}

#[test]
fn exported_key_with_a_leading_plus_is_read_and_needs_via() {
    let key = format!("+{}A=", "f".repeat(41));
    let export = |via: &str| {
        write_table(
            ["name", "tags", "via", "wireguard_key"],
            [["a", "x", via, &key].map(String::from)],
        )
    };
    let device = read_inventory(&export("tag:gateway")).unwrap().rows.remove(0).device;
    assert_eq!(device.unwrap().1, ceview_model::DeviceLink::Wireguard(key.parse().unwrap()));
    assert!(
        read_inventory(&export("")).unwrap_err().message.starts_with("wireguard_key needs via")
    );
}
